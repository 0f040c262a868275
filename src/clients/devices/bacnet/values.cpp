#include "clients/devices/bacnet/values.h"

#include <fmt/format.h>

#include <array>

#include "clients/devices/bacnet/engineering_units.h"

namespace grove::bacnet {
namespace {

using enum PropertyId;

constexpr std::uint8_t fault_flag = 0x40;
constexpr std::uint8_t out_of_service_flag = 0x10;

std::string_view name_of(PropertyId id) {
  switch (id) {
    case status_flags:
      return "status-flags";
    case reliability:
      return "reliability";
    case out_of_service:
      return "out-of-service";
    case units:
      return "units";
    default:
      return "present-value";
  }
}

// Empty if it is no number.
std::string number_in(const Datum& datum) {
  return std::visit(
      []<class Type>(const Type& value) -> std::string {
        if constexpr (std::is_same_v<Type, Enumerated>) return fmt::to_string(value.number);
        if constexpr (std::is_arithmetic_v<Type>) return fmt::to_string(+value);
        return "";
      },
      datum);
}

std::string describe_reliability(std::uint64_t code) {
  constexpr std::array names{"",          "no sensor",    "over range", "under range",
                             "open loop", "shorted loop", "no output"};
  return code < names.size() ? fmt::format("it is unreliable: {}", names[code])
                             : fmt::format("it is unreliable, with the code {}", code);
}

// Puts what the property says into `value`. Returns why that is not good, or "".
std::string take_in(const PropertyValue& answer, Value& value) {
  const PropertyId id = answer.property.id;
  if (answer.failure) {
    if (id != present_value && answer.failure->is_unknown_property()) return "";
    return fmt::format("its {} cannot be read: {}", name_of(id), describe(*answer.failure));
  }
  const auto* const flags = std::get_if<BitString>(&answer.datum);
  const auto* const code = std::get_if<Enumerated>(&answer.datum);
  const auto* const truth = std::get_if<bool>(&answer.datum);
  if (id == present_value) {
    value.text = number_in(answer.datum);
    if (!value.text.empty()) return "";
  } else if (id == units && code != nullptr) {
    value.unit = unit_of(code->number);
    return "";
  } else if (id == status_flags && flags != nullptr) {
    if ((flags->first_bits & out_of_service_flag) != 0) return "it is out of service";
    return (flags->first_bits & fault_flag) != 0 ? "it reports a fault" : "";
  } else if (id == reliability && code != nullptr) {
    return code->number == 0 ? "" : describe_reliability(code->number);
  } else if (id == out_of_service && truth != nullptr) {
    return *truth ? "it is out of service" : "";
  }
  return fmt::format("its {} has the wrong type", name_of(id));
}

}  // namespace

// Where they are read one by one, a fault that begins or ends around the value shows before it or after it.
void add_properties_of(ObjectId object, std::vector<Property>& properties) {
  for (const PropertyId id : {status_flags, present_value, reliability, out_of_service})
    properties.push_back({object, id});
  if (object.kind() == ObjectId::Kind::analog) properties.push_back({object, units});
}

Value value_of(std::span<const PropertyValue> answers) {
  Value value{.is_mute = answers.front().failure == Failure{}};
  std::string objection;
  for (const PropertyValue& answer : answers) {
    if (answer.property.id == present_value) value.asked_at = answer.asked_at;
    // The reliability says more than the flag before it.
    if (std::string next = take_in(answer, value); !next.empty() && (objection.empty() || !answer.failure))
      objection = std::move(next);
  }
  value.is_good = objection.empty();
  if (!value.is_good) value.text = std::move(objection);
  return value;
}

}  // namespace grove::bacnet
