#include "gateway/payloads/value_place.h"

#include <algorithm>

#include "gateway/payloads/text.h"

namespace grove::gateway {
namespace {

constexpr std::string_view element_prefix = "element ";
constexpr std::string_view labelled = "labelled";
constexpr std::string_view line_prefix = "line ";

// What is offline in `link online=false` is the device, since it has no other way to be reached.
bool tells_of_presence(const Message& message) {
  return is_among({"link", "network", "net"}, message.measurement) &&
         std::ranges::any_of(message.fields, [](const Message::Field& field) {
           return is_among({"online", "offline", "available", "reachable"}, field.key);
         });
}

}  // namespace

bool is_part_of(std::string_view name, std::string_view dotted) {
  while (!dotted.starts_with(name) || (dotted.size() > name.size() && dotted[name.size()] != '.')) {
    const std::size_t dot = dotted.find('.');
    if (dot == std::string_view::npos) return false;
    dotted.remove_prefix(dot + 1);
  }
  return true;
}

std::string place_of_line(std::string_view measurement) {
  return std::string(line_prefix).append(measurement.substr(0, max_key_bytes));
}

std::string place_of_element(std::string_view name) {
  return std::string(element_prefix).append(name.substr(0, max_key_bytes));
}

ValuePlace ValuePlace::of(const Message::Field& field, const Message& message) {
  if (!message.measurement.empty()) return {place_of_line(message.measurement), ""};
  std::uint32_t object = field.object;
  while (object != 0 && message.objects[object].name.empty()) object = message.objects[object].parent;
  const std::string_view name = message.objects[object].name;
  if (name.empty()) return {};
  if (is_part_of(name, field.path)) return {place_of_element(name), ""};
  return {std::string(labelled), std::string(name.substr(0, max_key_bytes))};
}

void ValuePlace::trust_label() {
  if (!label.empty()) text = place_of_element(label);
}

StatusReach StatusReach::of(const Message& message, Kind kind, std::vector<std::string> elements) {
  // A measurement with a number may be the device's model.
  const bool is_of_part = !message.measurement.empty() &&
                          message.measurement.find_first_of("0123456789") == std::string_view::npos &&
                          has_own_status(message.measurement) && !tells_of_presence(message);
  return {kind, is_of_part ? place_of_line(message.measurement) : "", std::move(elements)};
}

bool StatusReach::covers(std::string_view place) const {
  if (!line.empty() && place.starts_with(line_prefix) && place != line) return false;
  if (kind == Kind::all) return true;
  if (place.starts_with(element_prefix)) return std::ranges::count(elements, place) > 0;
  return kind == Kind::unless_named || (kind == Kind::if_labelled && place == labelled);
}

}  // namespace grove::gateway
