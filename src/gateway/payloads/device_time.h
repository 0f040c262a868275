#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

namespace grove::gateway {

// Has a time, a problem, or neither if the device states no time.
struct DeviceTime {
  std::optional<Micros> unix_time;
  std::string_view problem;  // A literal, to follow "its time".
  bool zone_is_assumed = false;
  bool clock_is_unset = false;  // That is the problem.
};

// The precision of InfluxDB 3's default, which goes by the size of each timestamp.
inline constexpr std::int64_t any_precision = 0;

// A line's timestamp, in units of `unit_ns`.
DeviceTime time_of_line(std::int64_t units, std::int64_t unit_ns, Micros now);

// A Unix time of any precision, or a date and a time, which is in `zone` unless it names its own.
DeviceTime time_of_text(std::string_view text, const std::string& zone, Micros now);

// Whether a date with no time of day ended more than `age` ago, in whichever order it is written.
bool is_older_than(std::string_view date, Micros age, Micros now);

// Why a time in an assumed zone is so far from `now`, or "" if it is too near for a zone to explain it.
std::string describe_other_zone(Micros time, Micros now);

// Such as 09:41, with no date.
bool is_time_of_day(std::string_view text);

}  // namespace grove::gateway
