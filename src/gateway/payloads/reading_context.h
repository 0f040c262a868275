#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/payloads/annotations.h"
#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {

// Why a value is not counted.
struct Objection {
  Verdict verdict = Verdict::not_a_number;
  std::string cause;
};

// What a message says about one of its values. docs/dev/inputs.md has the rules.
struct ReadingContext {
  // Sets `time` to when the value was taken, which is `arrival` unless the device says.
  std::optional<Objection> find_time(Micros arrival, Micros& time, bool& zone_is_assumed) const;
  // The time that another field gives it, however old.
  std::optional<Micros> time_in_fields(Micros arrival) const;
  // Whether the message says that the value is of another quantity than its sensor.
  std::optional<Objection> check_quantity() const;
  // Whether a copy that arrives later gets the same time. An age does not give it that.
  bool has_own_time(Micros arrival) const;
  std::optional<Objection> check_quality() const;
  // Sets `measurement` to what the steps come from.
  std::optional<Objection> find_steps(const Mapping::Rule* rule, Measurement& measurement,
                                      std::uint64_t& steps) const;

  const Message& message;
  const Message::Field& field;
  const Annotations& annotations;
  const Mapping& mapping;
  const SensorTable::Match& match;
  const std::vector<NamedUnit>& units_of_measurement;
  const SensorTable& table;
};

// The time that a field gives to the whole message.
std::optional<Micros> time_of_message(const Annotations& annotations, const Mapping& mapping, Micros arrival);

}  // namespace grove::gateway
