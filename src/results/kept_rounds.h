#pragma once

#include "results/view.h"

// What retention has left of a view: single rounds, before those whole minutes of UTC, and before those whole
// hours. An edge is a round at which a range can start or end.
namespace grove {

// The first round of the oldest minute or hour that is kept, or with a `length` of 0 the oldest single round.
Round first_kept(const View& view, Micros length);

// The nearest edges. They are the round itself if it is one.
Round edge_from(const View& view, Round round);
Round edge_until(const View& view, Round round);

// These throw store::RoundsDropped.
void require_kept(const View& view, Round round, Micros length = 0);
void require_edge(const View& view, Round round);

}  // namespace grove
