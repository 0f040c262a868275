#pragma once

#include "upgrade/format_9/replay.h"

namespace grove::upgrade {

// Writes the servers' UnknownOwners: the rounds in which earlier releases may have lost a change of tags.
// `is_older` says that the log is known to have been begun by a release that kept no former tags.
void write_unknown_owners(ByteWriter& out, const format_9::Replay& state, bool is_older);

}  // namespace grove::upgrade
