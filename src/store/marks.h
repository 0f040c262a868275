#pragma once

#include "model/moments/partial.h"
#include "store/store.h"

// Marks say whose readings the sums may hold, so that missing sensors can be named. They are cells of a
// family of their own, which has rounds and no coarser levels.
namespace grove::store {

inline constexpr std::size_t marks_family = 1;

// The sensors may each have a reading in each of the rounds.
void add_heard(Batch& batch, SensorRange sensors, RoundRange rounds);
// The marks of a partial, or of a wave. There are about as many as it has runs of sensors and named skips.
void add_marks(Batch& batch, const Partial& partial);

using VisitHeard = absl::FunctionRef<void(SensorRange sensors, RoundRange rounds)>;
// Visits what was heard in these rounds, in no order.
void for_each_heard(const Snapshot& snapshot, RoundRange rounds, VisitHeard visit, Step step = uninterrupted);

using VisitLate = absl::FunctionRef<void(SeriesId series, RoundRange rows)>;
// Visits the series that may have late readings of this round, with the later rounds that may carry them.
void for_each_late(const Snapshot& snapshot, Round round, VisitLate visit, Step step = uninterrupted);

}  // namespace grove::store
