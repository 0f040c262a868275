#pragma once

#include "upgrade/log_survey.h"

namespace grove::upgrade {

// Earlier releases did not keep whether senders go by the clock, which dates the next edit.
void recall_uploads(Ledger& ledger, const Activity& activity);

// The collector's state at the end of an old log, as replicas store it now.
Bytes first_checkpoint(const old::Ledger& ledger, const Activity& activity);

}  // namespace grove::upgrade
