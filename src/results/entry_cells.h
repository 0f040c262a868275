#pragma once

#include "store/store.h"

namespace grove {

class Ledger;
struct AppliedEntry;
struct Campus;
struct LogEntry;

// Adds what an entry adds to the results.
// `final_below` is as of the entry before.
void add_entry(store::Batch& batch, const AppliedEntry& applied, const LogEntry& entry, Round final_below);

store::Retention retention_of(const Campus& campus);

// What the store must know of an entry that the ledger has applied.
store::Entry store_entry(LogIndex index, Micros unix_time, const Ledger& ledger);

}  // namespace grove
