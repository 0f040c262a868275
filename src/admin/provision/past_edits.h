#pragma once

#include "io/deploy/deployment.h"
#include "model/campus/edit_sequence.h"

// The directory's record of its last edits, so that those which a restore undoes come back with their dates.
namespace grove::admin {

// Call it once the collector has this version.
void note_edit(const Deployment& deployment, const Campus& campus, Round first_round);
bool has_noted_edit(const Deployment& deployment, std::uint32_t version);
// Nothing if there is no record, or if that is damaged.
std::optional<PastEdit> noted_edit(const Deployment& deployment, std::uint32_t version);

}  // namespace grove::admin
