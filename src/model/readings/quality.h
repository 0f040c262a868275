#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/units.h"
#include "grove/verdict.h"

namespace grove {

enum class Quality : std::uint8_t { good, bad, stale, unclear };

// What a status such as "{fault,down}", "BadSensorFailure" or "OK (0x0)" says of its value. A blank one is
// good. True and false, or 1 and 0, are clear only under a `field` name such as "valid" or "fault".
Quality quality_of(std::string_view status, std::string_view field = {});

// Whether a column or a field of this name usually holds such a status.
bool names_a_status(std::string_view field);

constexpr std::optional<Verdict> refusal_for(Quality quality) {
  if (quality == Quality::bad) return Verdict::bad_quality;
  return quality == Quality::stale ? std::optional(Verdict::stale) : std::nullopt;
}

// A value is stale if its device was last seen longer ago than this. Sleepy devices report every few hours.
inline constexpr Micros max_silence = 24 * 3600 * second;

}  // namespace grove
