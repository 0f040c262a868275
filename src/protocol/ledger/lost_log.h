#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/ledger/journal_entry.h"
#include "protocol/seats/seats.h"

namespace grove {

// When each edit of a replaced log took effect.
struct LostEdits {
  HistoryId history = 0;            // The log's last.
  std::vector<Round> first_rounds;  // Of version 1, 2 and so on.

  GROVE_FIELDS(history, first_rounds)
};

// What the log that a restore has replaced knew of gateways, if it could be read. An override has an empty
// one.
struct LostLog {
  struct Account {
    SegmentId segment = 0;
    JournalId journal = 0;
    Revision last_learned;
    bool holds_rounds = false;  // If it is retired: it has returned since.
    bool is_retired = false;

    GROVE_FIELDS(segment, journal, last_learned, holds_rounds, is_retired)
  };

  bool is_of_restore = false;
  bool is_whole = false;  // No replica had a later entry, so there is no other gateway or retirement.
  Round final_below = 0;
  std::map<JournalId, JournalEntry> journals;
  std::vector<Account> accounts;
  SensorId ids_end = 0;                                   // No gateway has had a sensor from here on.
  std::optional<std::set<std::uint64_t>> binding_leases;  // The tokens of those that were open.
  std::optional<LostEdits> edits;  // Only if these were all the edits since the backup.

  GROVE_FIELDS(is_of_restore, is_whole, final_below, journals, accounts, ids_end, binding_leases, edits)
};

}  // namespace grove
