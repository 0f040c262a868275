#pragma once

#include "model/campus/campus.h"

// A restore takes the collector's campus back to an earlier version, while gateways keep the ids of the
// later.
namespace grove {

// Whether each id of `earlier` means the same in `later`, whatever their versions. Slices are compared in
// what both know.
bool keeps_ids(const Campus& earlier, const Campus& later);
// Whether a reading that was taken under this id of `earlier` means the same in `later`.
bool keeps_id(const Campus& earlier, const Campus& later, SensorId sensor);

// Whether a source may reach the collector of `later` by a gateway, relay or link that `earlier` does not
// give it.
bool has_new_ways(const Campus& earlier, const Campus& later);

// Dates the ids that `next` adds or retires by its own version, as if it followed `before` at once.
void join_versions(Campus& next, const Campus& before);

// Like apply_edit. If `known` is a later version that `current` has lost, the result has its ids too.
Campus apply_edit_knowing(const Campus& current, const Campus& known, const Campus& as_written);

}  // namespace grove
