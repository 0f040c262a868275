#pragma once

#include "gateway/spool/spool.h"
#include "upgrade/old_spool/spool.h"

namespace grove::upgrade {

// An old spool, as a journal has it.
struct JournalState {
  // The campus must have the spool's segments. The gateway last heard of an edit no later than `edited_unix`.
  JournalState(old::Spool former, const Campus& campus, Micros edited_unix);

  // A token that the log knows. It is 0 if the spool had no lease, as at a standby.
  JournalId id = 0;
  gateway::Spool spool;  // Without the cargo.
  Bytes cargo;           // The changes that follow a snapshot of that.
  gateway::UndeliveredReadings undelivered;
};

}  // namespace grove::upgrade
