#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/units.h"
#include "grove/verdict.h"
#include "model/readings/vocabulary.h"

namespace grove {

enum class Quality : std::uint8_t { good, bad, stale, unclear };

// What a status such as "{fault,down}", "BadSensorFailure", "OK (0x0)" or 192 says of its value, in a field
// of this role. A blank one is good. An unknown word or code is unclear, and must not count as good.
Quality quality_of(std::string_view status, Role role = Role::status);

// Of text that no key or title marks as a status. It is good unless it is all about a flaw: "sensor fault"
// and "valid:false" are, and "down" and "Bad Homburg" are not.
Quality quality_of_remark(std::string_view text);

struct ValueAndStatus {
  std::string_view value;
  std::string_view status;  // With its braces. Empty if there is none.
};
// Niagara writes "70.2 °F {ok}", and after that a writable point's priority: "@ def".
ValueAndStatus split_off_status(std::string_view text);

// Of true and false, on and off, or yes and no.
std::optional<bool> truth_of(std::string_view text);

constexpr std::optional<Verdict> refusal_for(Quality quality) {
  if (quality == Quality::bad) return Verdict::bad_quality;
  return quality == Quality::stale ? std::optional(Verdict::stale) : std::nullopt;
}

// The length of a unit of age such as "h" or "days", or nothing.
std::optional<Micros> age_unit_of(std::string_view unit);

// In microseconds. The number is in `usual_unit`, unless another follows it. Nothing for any other text.
std::optional<double> age_of(std::string_view text, Micros usual_unit, char decimal_mark = '.');

// A value is stale if its device was last seen longer ago than this. Sleepy devices report every few hours.
inline constexpr Micros max_silence = 24 * 3600 * second;

}  // namespace grove
