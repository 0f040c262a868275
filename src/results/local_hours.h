#pragma once

#include <set>

#include "model/hours/hours.h"
#include "results/cell_reader.h"

namespace grove {

// The same hours for some series, each on the clocks of its own place.
class LocalHours {
 public:
  static constexpr const char* zone_tag = "time_zone";

  // A series is in the zone that its sensors' tag names, or else in `zone`. Throws UserError if they differ,
  // or name no zone.
  LocalHours(Hours hours, absl::TimeZone zone, const Timeline& timeline, std::span<const SeriesId> series);

  // Those of the rounds that count, for each zone.
  std::vector<RoundSet> within(const Timeline& timeline, RoundRange rounds) const;
  std::size_t zone_of(SeriesId series) const { return zone_of_[series]; }

  // In UTC, the hours start and end at multiples of it.
  Micros grain(const Timeline& timeline) const;

  // Like read_windows, with only the rounds that count.
  void read(const View& view, const store::Columns& columns, std::span<const RoundRange> windows,
            store::Table& out) const;

 private:
  // Those that start in the hours.
  RoundSet within(const Timeline& timeline, RoundRange rounds, absl::TimeZone zone) const;

  Hours hours_;
  std::vector<absl::TimeZone> zones_;
  std::vector<std::uint32_t> zone_of_;  // By series.
};

// Those that their sensors' tags name. Throws UserError unless each series has one.
std::set<std::string> zones_of(const Timeline& timeline, std::span<const SeriesId> series);

}  // namespace grove
