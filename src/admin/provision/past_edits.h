#pragma once

#include <vector>

#include "io/deploy/deployment.h"

// The directory's record of its last edits, so that those which a restore undoes come back with their dates.
namespace grove::admin {

struct PastEdit {
  Campus campus;
  Round first_round = 0;
};

// Call it once the collector has this version.
void note_edit(const Deployment& deployment, const Campus& campus, Round first_round);
bool has_noted_edit(const Deployment& deployment, std::uint32_t version);

// The versions after `current` up to `known` that the directory has. Each takes in those that it lacks before
// it.
std::vector<PastEdit> edits_since(const Deployment& deployment, const Campus& current, const Campus& known);
// Gives it the keys and the retentions of `next`, and keeps the segments, relays and links of the version
// before. So on the way to `next` it revives, deletes and cuts off nothing.
void make_harmless(Campus& version, const Campus& before, const Campus& next);

}  // namespace grove::admin
