#pragma once

#include "upgrade/log_survey.h"

namespace grove::upgrade {

// The collector's state at the end of an old log, as replicas store it now.
Bytes first_checkpoint(const old::Ledger& ledger, const Activity& activity);

}  // namespace grove::upgrade
