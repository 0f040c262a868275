#pragma once

#include <memory>
#include <optional>

#include "protocol/consensus/log_storage.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// What one run of `grove restore` learns from the logs that it replaces. The newest of them knows which
// gateways the backup lacks. It does no I/O, so the simulator restores as the command does.
class ReplacedLogs {
 public:
  // Of the whole deployment, even if this run restores only one.
  explicit ReplacedLogs(std::size_t replica_count) : unread_(replica_count) {}

  // Call it for each log that can be read. One that was restored and has not run since still has the `note`
  // of that restore, which stands for the logs that were put aside then.
  void add(const Ledger& ledger, LogPosition end, const std::optional<LostLog>& note,
           LogPosition end_put_aside);
  // For the first leader. `installed` is the campus of the replica's bundle.
  LostLog note_for(const Ledger& backup, LogPosition backup_end, const Campus& installed) const;

 private:
  struct Findings {
    LogPosition end;
    Micros founded_unix = 0;
    LostLog lost;
    std::shared_ptr<const Campus> campus;
  };

  std::size_t unread_;
  std::optional<Findings> newest_;
};

}  // namespace grove
