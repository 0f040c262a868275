#pragma once

#include "model/campus/campus.h"
#include "protocol/ledger/prepared_campus.h"

namespace grove {

// Whether this version has added or retired an id.
bool changes_ids(const Campus& campus);
// Whether a sensor that stays in service gets other tags, under whichever id.
bool changes_tags(const Campus& present, const Campus& next);
// The same, but much quicker, since it looks only at the `suspects` that the next function gives.
bool changes_tags(const Campus& present, const PreparedCampus& next, const SensorSet& suspects);
// The present ids that the edit may give another series or other tags, under whichever id.
SensorSet suspects_of_edit(const PreparedCampus& present, const PreparedCampus& next);
// Whether rounds must wait for the edits that lead to `later`. An edit of ids gets its date again only while
// no later round is complete, and puts off each one after it.
bool has_changed_hands(const Campus& restored, const Campus& later);

}  // namespace grove
