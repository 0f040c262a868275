#pragma once

#include "store/store.h"

namespace grove {

class Ledger;
struct AppliedEntry;
struct Campus;
struct LogEntry;

// Gives the store an entry that the ledger has applied. The store must have room. `final_below` is as of the
// entry before. Returns what the store was told of it.
store::Entry append_entry(store::Store& blocks, const AppliedEntry& applied, const LogEntry& entry,
                          const Ledger& ledger, Round final_below,
                          std::shared_ptr<const store::Summarizer> summarizer = nullptr);

store::Retention retention_of(const Campus& campus);

}  // namespace grove
