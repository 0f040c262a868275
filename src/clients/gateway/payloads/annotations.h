#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "clients/gateway/payloads/mapping.h"
#include "clients/gateway/payloads/message.h"

namespace grove::gateway {

struct Annotation {
  const Message::Field* field = nullptr;
  Role role = Role::none;
  std::uint8_t rank = 0;
  std::string_view subject;                // These two are as in a Meaning.
  std::uint32_t scope = 0;                 // It is about the readings in this object, at any depth.
  std::string_view unit;                   // What a switch such as "fahrenheit": true stands for.
  mutable std::optional<DeviceTime> time;  // Read when a reading first needs it.
  mutable std::optional<Quality> quality;  // Likewise.
  mutable bool is_used = false;            // Its subject is a reading of the message.
  std::uint32_t age_unit_ms = 1000;

  // Cut short, since each reading of the message may look at it.
  std::string_view text() const { return field->text.substr(0, max_key_bytes); }
};

// The fields of a message that give the time, unit or quality of others. Keeps its memory for the next.
class Annotations {
 public:
  // Each reading is compared with those in its scope.
  static constexpr std::size_t max_in_scope = 1000;

  // Keeps the reference to the message. Returns false if one object has too many.
  bool read(const Message& message, const Mapping& mapping);

  bool empty() const { return all_.empty(); }
  bool has(const Message::Field& field) const;
  std::span<const Annotation> all() const { return all_; }
  // Whether a field with a number says nothing of the others, whichever number it has.
  bool is_mere_number(const Message::Field& field) const;
  // Whether the message means something else when it is sent at another time.
  bool has_time() const;
  // Zigbee2MQTT adds it to every message.
  bool has_link_quality() const;
  // Whether the field's object has another field with a number, annotations aside.
  bool has_other_number(const Message::Field& field) const;

  // Calls `visit` with the annotations of the field's own object, then of the one around it and so on, until
  // it returns true.
  template <class Visit>
  void visit_scopes(const Message::Field& field, Visit visit) const {
    for (std::uint32_t object = field.object; !visit(of(object)) && object != 0;) {
      object = message_->objects[object].parent;
    }
  }

  // Whether the annotation's subject is this field, or its sensor's metric.
  bool names(const Annotation& annotation, const Message::Field& field, std::string_view metric) const;

 private:
  std::span<const Annotation> of(std::uint32_t object) const;
  Annotation by_convention(const Message::Field& field) const;

  const Message* message_ = nullptr;
  std::vector<Annotation> all_;  // In order of scope.
  std::vector<bool> is_annotation_;
  mutable std::vector<std::uint32_t> number_counts_;  // By object. Empty until needed.
  mutable std::optional<bool> has_link_quality_;
};

}  // namespace grove::gateway
