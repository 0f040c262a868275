#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/units.h"
#include "io/storage/log_reader.h"

namespace grove {

class Ledger;
class RoundReader;
class Summaries;
struct AppliedEntry;
struct LogEntry;

// A replica's results. They are read from the log; `folder` holds only an index, which a replay rebuilds.
class ResultStore {
 public:
  // Keeps the reference, and does not use it before on_restored or on_applied.
  ResultStore(const std::filesystem::path& folder, const LogReader& log);
  ~ResultStore();

  // The collector's events. on_applied never waits for the disk.
  void on_restored(LogIndex index, const Ledger& ledger);
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);

  // The index on disk covers the log up to here, and trails it by about a second. A restart must replay
  // from a checkpoint at or before this entry, or from the oldest one kept if there is no such checkpoint.
  LogIndex indexed_through() const;
  // Retention lets the log drop the entries before this one. 0 while results are kept for ever.
  LogIndex droppable_before() const;

  // For any thread.
  const RoundReader& reader() const;
  const Summaries& summaries() const;
  // The recent rate at which rounds with readings became final.
  double rounds_per_s() const;
  // The rounds below this had readings at least a second ago.
  Round overdue_below() const;
  // Rises with each applied command that ends the wait for some sensors.
  std::uint64_t expiries_applied() const;
  // Why the index cannot be kept up, or nothing.
  std::string trouble() const;

  // Brings the index, the summaries and retention up to date, as a thread of the store does every second.
  void keep_up();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace grove
