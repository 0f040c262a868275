#pragma once

#include "model/moments/partial.h"
#include "store/store.h"

// Marks say whose readings the sums may hold, so that missing sensors can be named. They are cells of
// families of their own, which have rounds and no coarser levels.
namespace grove::store {

inline constexpr std::size_t marks_family = 1;
// Its marks say nothing of rounds that were final when they were made. Up to 0.8.0, waves were in the other.
inline constexpr std::size_t waves_family = 2;
constexpr bool is_mark(SeriesId id) { return family_of(id) == marks_family || family_of(id) == waves_family; }

// The sensors may each have a reading in each of the rounds.
void add_heard(Batch& batch, SensorRange sensors, RoundRange rounds);
// The marks of a partial, or of an earlier release's wave. There are about as many as it has runs of sensors
// and named skips.
void add_marks(Batch& batch, const Partial& partial);
// The marks of the waves that it carries, which have no reading before `final_below`.
void add_wave_marks(Batch& batch, const Partial& carrier, Round final_below);

using VisitHeard = absl::FunctionRef<void(SensorRange sensors, RoundRange rounds)>;
// Visits what was heard in these rounds, in no order.
void for_each_heard(const Snapshot& snapshot, RoundRange rounds, VisitHeard visit, Step step = uninterrupted);

using VisitLate = absl::FunctionRef<void(SeriesId series, RoundRange rows)>;
// Visits the series that may have late readings of this round, with the later rounds that may carry them.
void for_each_late(const Snapshot& snapshot, std::size_t family, Round round, VisitLate visit,
                   Step step = uninterrupted);
// Visits those whose readings of the round these rows may carry.
void for_each_carried(const Snapshot& snapshot, std::size_t family, Round round, RoundRange rows,
                      VisitHeard visit, Step step = uninterrupted);

}  // namespace grove::store
