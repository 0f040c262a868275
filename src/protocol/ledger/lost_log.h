#pragma once

#include <map>
#include <vector>

#include "protocol/ledger/journal_entry.h"
#include "protocol/seats/seats.h"

namespace grove {

// What the log that a restore has replaced knew of gateways. It is empty if none could be read.
struct LostLog {
  struct Account {
    SegmentId segment = 0;
    JournalId journal = 0;
    Revision last_learned;
    bool holds_rounds = false;
    bool is_retired = false;

    GROVE_FIELDS(segment, journal, last_learned, holds_rounds, is_retired)
  };

  bool is_whole = false;  // No replica had a later entry, so there is no other gateway or retirement.
  Round final_below = 0;
  std::map<JournalId, JournalEntry> journals;
  std::vector<Account> accounts;

  GROVE_FIELDS(is_whole, final_below, journals, accounts)
};

}  // namespace grove
