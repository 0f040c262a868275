#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "gateway/payloads/mapping.h"
#include "gateway/payloads/message.h"
#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {

struct Annotation {
  // What shows its role.
  enum class Basis : std::uint8_t {
    key,
    text,    // "kW" or "sensor fault" under any key.
    phrase,  // A unit among other words, as in a description.
  };

  const Message::Field* field = nullptr;
  Role role = Role::none;
  std::uint8_t rank = 0;
  std::string_view subject;  // These two are as in a Meaning.
  std::uint32_t scope = 0;   // It is about the readings in this object, at any depth.
  std::string_view unit;     // Where that is not its text, as in "fahrenheit": true.
  std::uint32_t age_unit_ms = 1000;
  Basis basis = Basis::key;
  bool may_be_mode = false;  // So an unknown word in it is no flaw.
  bool is_vague = false;     // It lies beside other numbers, or within something else, and may be about that.
  bool is_alone = false;     // Its subject is an object with no number, which has nothing else to describe.
  Message::Position position;  // Its own, or that of an object that it has been lifted out of.

  // What the readings of the message have found out.
  mutable std::optional<DeviceTime> time;
  mutable std::optional<Quality> quality;
  mutable std::optional<bool> names_a_field;
  mutable bool is_used = false;

  // Cut short, since each reading of the message may look at it.
  std::string_view text() const { return field->text.substr(0, max_key_bytes); }
};

// What an annotation is to one reading, from the least to the most.
enum class Bearing : std::uint8_t {
  none,
  possible,  // Its subject is nothing that the message has.
  quantity,  // Its subject is what the reading measures.
  shared,    // It has no subject.
  own,
};

// The fields of a message that give the time, unit, factor or quality of others. Keeps its memory for the
// next.
class Annotations {
 public:
  // Each reading is compared with those in its scope.
  static constexpr std::size_t max_in_scope = 1000;

  // Keeps the reference to the message. Returns false if one object has too many.
  bool read(const Message& message, const Mapping& mapping, const SensorTable& table);

  bool empty() const { return all_.empty(); }
  std::size_t unit_count() const { return unit_count_; }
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

  // For an annotation in one of the field's scopes.
  Bearing bearing(const Annotation& annotation, const Message::Field& field,
                  const MetricReader& metric) const;

 private:
  enum class Contents : std::uint8_t { words, numbers, quantities, values };

  std::span<const Annotation> of(std::uint32_t object) const;
  Annotation by_convention(const Message::Field& field) const;
  Annotation by_text(const Message::Field& field, const Mapping& mapping, const SensorTable& table);
  Annotation as_factor(const Message::Field& field, const Mapping& mapping, const SensorTable& table);
  bool is_reading(const Message::Field& field, const Mapping& mapping, const SensorTable& table);
  bool is_key_of_number(std::string_view key);
  bool is_unit(const Message::Field& field) const;
  bool repeats_a_reading(const Message::Field& field) const;
  void find_contents(const Mapping& mapping, const SensorTable& table);
  void find_elements_without_value();
  void lift(Annotation& annotation) const;
  Bearing bearing_by_subject(const Annotation& annotation, const Message::Field& field,
                             const MetricReader& metric) const;
  bool names(std::string_view subject, const Annotation& annotation, const Message::Field& field) const;
  bool names_a_field(const Annotation& annotation) const;

  const Message* message_ = nullptr;
  std::optional<const SensorTable::Name*> device_;
  std::array<std::optional<bool>, 2> is_of_meter_;  // The second is for a plain factor.
  std::vector<Annotation> all_;                     // In order of scope.
  std::size_t unit_count_ = 0;
  std::vector<bool> is_annotation_;
  std::optional<std::vector<std::string_view>> keys_of_numbers_;  // Sorted.
  std::vector<std::pair<double, std::string_view>>
      readings_;                                      // With their keys, sorted. Found with contents_.
  std::vector<Contents> contents_;                    // By object. Empty until needed.
  mutable std::vector<std::uint32_t> number_counts_;  // By object. Empty until needed.
  mutable std::optional<bool> has_link_quality_;
};

}  // namespace grove::gateway
