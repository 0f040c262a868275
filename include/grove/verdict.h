#pragma once

#include <cstdint>
#include <string_view>

namespace grove {

// `saved` means that this very value is counted, and a refusal that it is not and never will be.
enum class Verdict : std::uint8_t {
  saved,
  late,              // The round is final, or this source has already passed it.
  already_reported,  // An earlier source reported or skipped the sensor in this round.
  fenced,            // Another source took over the sensor first.
  retired,           // An edit of the campus, or the operator, ended the source's lease.
  not_allowed,       // The source's key or its copy of the campus does not match its sensors.
  overloaded,        // The source's buffer is full.
  beyond_horizon,    // The round is implausibly far ahead.
  not_a_number,
  out_of_range,
  error_code,  // One of the metric's error_codes.
  unknown_sensor,
  duplicate,    // The source already has a reading of this sensor in this round.
  expired,      // Not a refusal: the retention has passed, so the collector no longer knows.
  held,         // A gateway, or another source with a binding lease, has one of the sensors.
  wrong_unit,   // Its stated unit cannot be converted to the metric's.
  bad_quality,  // Its own row or message flags it as faulty.
  stale,        // Likewise as old.
  bad_time,     // Its time is from an unset clock, or does not exist.
};

inline constexpr std::size_t verdict_kinds = static_cast<std::size_t>(Verdict::bad_time) + 1;

// Not local to the function, which would then copy them at every call.
inline constexpr std::string_view verdict_names[] = {"saved",
                                                     "refused:late",
                                                     "refused:already_reported",
                                                     "refused:fenced",
                                                     "refused:retired",
                                                     "refused:not_allowed",
                                                     "refused:overloaded",
                                                     "refused:beyond_horizon",
                                                     "refused:not_a_number",
                                                     "refused:out_of_range",
                                                     "refused:error_code",
                                                     "refused:unknown_sensor",
                                                     "refused:duplicate",
                                                     "unknown:expired",
                                                     "refused:held",
                                                     "refused:wrong_unit",
                                                     "refused:bad_quality",
                                                     "refused:stale",
                                                     "refused:bad_time"};

constexpr std::string_view to_string(Verdict verdict) {
  return verdict_names[static_cast<std::uint8_t>(verdict)];
}

}  // namespace grove
