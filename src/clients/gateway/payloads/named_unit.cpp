#include "clients/gateway/payloads/named_unit.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>

#include "clients/gateway/payloads/message.h"
#include "clients/gateway/payloads/text.h"

namespace grove::gateway {
namespace {

using Certainty = NamedUnit::Certainty;

constexpr std::size_t max_unit_bytes = 32;

std::string_view last_key(std::string_view path) {
  while (true) {
    const std::size_t dot = path.find_last_of("./");
    const std::string_view key = path.substr(dot + 1);
    const bool says_nothing = key == sole_field || std::ranges::all_of(key, absl::ascii_isdigit);
    if (!says_nothing || dot == std::string_view::npos) return key;
    path = path.substr(0, dot);
  }
}

bool starts_word(std::string_view key, std::size_t at) {
  if (at == 0 || key.substr(at).starts_with("°")) return true;
  const char before = key[at - 1];
  return before == '_' || before == '-' || before == ' ' ||
         (absl::ascii_isupper(key[at]) && (absl::ascii_islower(before) || absl::ascii_isdigit(before)));
}

NamedUnit unit_after(std::string_view stem, std::string_view ending) {
  // Milli or mega, or just a word.
  if (ending == "mw" || ending == "mwh" || ending == "in") {
    return {recall<find_unit>(ending == "in" ? "in" : ending == "mw" ? "mW" : "mWh"), Certainty::doubtful};
  }
  std::string spelling(ending);
  if (!starts_like(ending, "deg")) std::ranges::replace(spelling, '_', '/');
  const Unit* const unit =
      spelling.find_first_of("- ") == std::string::npos ? recall<find_unit>(spelling) : nullptr;
  if (unit == nullptr) return {};
  if (ending.size() > 1) return {unit, Certainty::word};
  const bool is_clear = stem == "t" || stem == "t_" || stem.starts_with(sole_field) || names_a_quantity(stem);
  return {unit, is_clear ? Certainty::letter : Certainty::doubtful};
}

}  // namespace

NamedUnit unit_in_name(std::string_view name) {
  if (name.ends_with(')') || name.ends_with(']')) {
    const std::size_t start = name.find_last_of("([") + 1;
    const Unit* const unit = recall<find_unit>(name.substr(start, name.size() - start - 1));
    return unit != nullptr ? NamedUnit{unit, Certainty::stated} : NamedUnit{};
  }
  const std::string_view key = last_key(name);
  for (std::size_t at = key.size() - std::min(key.size(), max_unit_bytes); at < key.size(); ++at) {
    if (!starts_word(key, at)) continue;
    if (const NamedUnit found = unit_after(key.substr(0, at), key.substr(at)); found.unit != nullptr)
      return found;
  }
  // Weather stations write tempf and temp1f.
  if (key.starts_with("temp") && key.ends_with('f') && key.size() <= 7)
    return {recall<find_unit>("F"), Certainty::letter};
  return {};
}

NamedUnit unit_in_measurement(std::string_view measurement) {
  const Unit* const unit = find_unit(measurement);
  if (unit == nullptr) return unit_in_name(measurement);
  if (!std::ranges::all_of(measurement, absl::ascii_islower)) return {unit, Certainty::stated};
  return {unit, measurement.size() > 1 ? Certainty::word : Certainty::doubtful};
}

bool names_a_quantity(std::string_view name) {
  const std::string lower = absl::AsciiStrToLower(std::string(name));
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"temp", "dew", "setpoint", "power", "energy", "volt", "current",
                                              "press", "speed", "distance"},
      [&](std::string_view word) { return lower.find(word) != std::string::npos; });
}

}  // namespace grove::gateway
