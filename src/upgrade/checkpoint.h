#pragma once

#include "upgrade/format_9/replay.h"
#include "upgrade/old_log/ledger.h"

namespace grove::upgrade {

// Earlier releases did not keep whether senders go by the clock, which dates the next edit.
void recall_uploads(format_9::Replay& state);

// The collector's state at the end of a log of formats 1 to 7, as format 9 has it.
format_9::Replay as_format_9(const old::Ledger& ledger, const format_9::Activity& activity);

}  // namespace grove::upgrade
