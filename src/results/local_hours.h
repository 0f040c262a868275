#pragma once

#include "model/hours/hours.h"
#include "results/cell_reader.h"
#include "results/tag_rounds.h"

namespace grove {

// The same hours for some series, each on the clocks of its own place.
class LocalHours {
 public:
  // In each round, a series is in the zone that its sensors' tag named then, or else in `zone`. Throws
  // UserError if the tag names no zone.
  LocalHours(Hours hours, absl::TimeZone zone, const TagRounds& zones, std::span<const SeriesId> series);

  // Those of the rounds that count, for each zone. A series whose zone has changed counts as one more.
  std::vector<RoundSet> within(const Timeline& timeline, RoundRange rounds) const;
  std::size_t zone_of(SeriesId series) const { return zone_of_[series]; }

  // In UTC, the hours start and end at multiples of it.
  Micros grain(const Timeline& timeline) const;

  // Like read_windows, with only the rounds that count.
  void read(const View& view, const ChosenColumns& columns, std::span<const RoundRange> windows,
            store::Table& out) const;

 private:
  // The clocks that a series follows in some rounds, and then in others.
  using Zone = std::vector<std::pair<RoundRange, absl::TimeZone>>;

  // Those that start in the hours.
  RoundSet within(const Timeline& timeline, RoundRange rounds, const Zone& zone) const;

  Hours hours_;
  std::vector<Zone> zones_;
  std::vector<std::uint32_t> zone_of_;  // By series.
};

}  // namespace grove
