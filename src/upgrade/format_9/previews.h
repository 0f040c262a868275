#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <deque>

#include "base/copy_on_write.h"
#include "upgrade/format_9/old_repeats.h"
#include "upgrade/format_9/repeat_runs.h"
#include "upgrade/format_9/supplement.h"

namespace grove::format_9 {

inline RoundRange common_rounds(RoundRange one, RoundRange other) {
  return {std::max(one.first, other.first), std::min(one.end, other.end)};
}

inline void append_runs(std::vector<Repeat>& out, SensorId sensor, const RepeatRuns& runs,
                        RoundRange within) {
  runs.for_each(within,
                [&](RoundRange rounds, std::uint64_t steps) { out.push_back({sensor, rounds, steps}); });
}

// Repeats of one series that nothing can change any more.
struct SettledRepeats {
  SeriesId series = 0;
  RoundSet rounds;  // Those of the repeats, but for any at the start that are written.
  std::shared_ptr<const std::vector<Repeat>> repeats;  // In order of sensor.

  void append_to(std::vector<Repeat>& out, RoundRange within) const;
};

// The repeats that count, but are not in the store.
struct Previews {
  template <class Key, class Value>
  using Map = boost::container::flat_map<Key, CopyOnWrite<Value>>;
  using OfSeries = Map<SensorId, RepeatRuns>;

  struct OfLease {
    RoundRange shown;  // From its seal on. What the runs say of earlier rounds is void.
    Map<SeriesId, OfSeries> series;
  };

  // By token. A change copies one shelf, and not the list of all leases.
  std::array<CopyOnWrite<Map<std::uint64_t, OfLease>>, 127> shelves_;
  CopyOnWrite<std::deque<SettledRepeats>> unwritten_;
  CopyOnWrite<OldRepeats> revocable_;  // Until their rounds are final.
  CopyOnWrite<OldRepeats> withdrawn_;
};

}  // namespace grove::format_9
