#pragma once

#include <vector>

#include "base/units.h"

namespace grove::format_9 {

// A series is complete below the least seal of the sources that have sensors in it. Only a series whose
// sources have changed is worked out again, and nothing is done for each sensor.
class Completeness {
 public:
  using SourceId = std::uint32_t;
  // A source adds nothing to the series before `first`, whatever its seal.
  struct Stake {
    SeriesId series = 0;
    Round first = 0;

    auto operator<=>(const Stake&) const = default;
  };

  // It only rises.
  void set_series_count(std::size_t count);
  // Its seal is 0. Stakes may repeat. The id of a removed source may be given again.
  SourceId add(std::vector<Stake> stakes);
  void remove(SourceId source);
  // The source will add nothing before this round.
  void set_seal(SourceId source, Round seal);

  // By series. It is no_round for one that has no source.
  const std::vector<Round>& complete_below();

 private:
  struct Source {
    Round seal = 0;
    std::vector<Stake> stakes;
  };
  struct Feeder {
    SourceId source = 0;
    Round first = 0;
  };

  void mark_stale(const Source& source);

  std::vector<Source> sources_;
  std::vector<SourceId> unused_;
  // These three are by series.
  std::vector<std::vector<Feeder>> feeders_;
  std::vector<Round> complete_below_;
  std::vector<bool> is_stale_;
  std::vector<SeriesId> stale_;
};

}  // namespace grove::format_9
