#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "upgrade/format_9/journal_entry.h"
#include "upgrade/format_9/seats.h"

namespace grove::format_9 {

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

  GROVE_FIELDS(is_of_restore, is_whole, final_below, journals, accounts, ids_end, binding_leases)
};

}  // namespace grove::format_9
