#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

namespace grove::send {

// The title of a column of times, such as "Date Time, GMT-05:00" or "time_utc".
struct TimeTitle {
  explicit TimeTitle(std::string_view title);

  std::string name;  // As folded() gives it.
  std::string_view remark;
};

// The zone that a remark on times states. One that only hints at a zone, such as "EST/EDT" or "local", throws
// UserError unless the user has named the zone.
std::optional<absl::TimeZone> zone_stated_in(std::string_view remark, bool user_names_zone);

}  // namespace grove::send
