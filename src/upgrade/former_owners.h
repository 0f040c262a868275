#pragma once

#include "upgrade/format_9/replay.h"

namespace grove::upgrade {

// Writes the servers' UnknownOwners: the rounds in which earlier releases may have lost a change of tags.
// `pace` is the ledger's. The log has the entries of format 9 with the edits after `version_at_log_start`.
void write_unknown_owners(ByteWriter& out, const format_9::Replay& state, const format_9::SendersPace& pace,
                          std::uint32_t version_at_log_start);

}  // namespace grove::upgrade
