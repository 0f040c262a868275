#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "clients/gateway/payloads/mapping.h"
#include "clients/gateway/payloads/message.h"

namespace grove::gateway {

// What a field says about readings.
enum class Role : std::uint8_t {
  none,
  last_seen,  // When the device was last heard, which outranks the time of the message that repeats it.
  age,
  time,
  date,  // Goes with a time of day.
  unit,
  quality,
  status,  // Like quality, but often about something else.
  fault,   // Bad unless it is false, 0 or empty.
  stale,
  valid,
};

struct Annotation {
  const Message::Field* field = nullptr;
  Role role = Role::none;
  std::uint8_t rank = 0;     // Of several times in one object, the lowest counts.
  std::string_view subject;  // "temperature" in temperature_unit. Empty if it is about every reading.
  std::uint32_t scope = 0;   // It is about the readings in this object, at any depth.
  std::string_view unit;     // What a switch such as "fahrenheit": true stands for.
  mutable std::optional<DeviceTime> time;  // Read when a reading first needs it.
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
};

}  // namespace grove::gateway
