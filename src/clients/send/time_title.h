#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace grove::send {

// The title of a column of times, such as "Date Time, GMT-05:00" or "time_utc".
struct TimeTitle {
  explicit TimeTitle(std::string_view title);

  std::string name;  // As folded() gives it.
  std::string_view before_remark;
  std::string_view remark;
};

enum class Remark : std::uint8_t { on_times, on_zone };

// The zone that a remark states. One that only hints at a zone, such as "EST/EDT" or "local", throws
// UserError unless the user has named the zone. So does a remark on the zone itself that names none.
// Any other part that is not understood goes to `unknown`, which matters only to times with no zone of their
// own.
std::optional<absl::TimeZone> zone_stated_in(std::string_view remark, Remark kind, bool user_names_zone,
                                             std::string& unknown);

// Whether a text of any kind speaks of zones, other than by naming the one in use. If a file states its zone,
// that of a single time, as in "Exported 17:30 CET", says nothing against it.
bool speaks_of_another_zone(std::string_view text, std::optional<absl::TimeZone> stated);

}  // namespace grove::send
