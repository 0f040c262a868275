#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>

namespace grove {

// UTC, an offset such as +01:00 or GMT-5, or a name like Europe/Brussels.
std::optional<absl::TimeZone> find_zone(std::string_view name);

// Whether it has the shape of CET or AEDT.
bool is_zone_abbreviation(std::string_view word);

// The fixed offset that `home` calls so around `when`, or else the one that the word means nearly everywhere.
// Nothing for CST, IST and others with several meanings.
std::optional<absl::TimeZone> find_abbreviated_zone(std::string_view word, absl::TimeZone home,
                                                    absl::CivilSecond when);

}  // namespace grove
