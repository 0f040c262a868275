#pragma once

#include <atomic>

#include "protocol/consensus/log_storage.h"
#include "protocol/consensus/replicated_log.h"

namespace grove {

struct CheckpointPolicy {
  // Entries between checkpoints weigh this much, or 16 checkpoints if that is more.
  std::size_t interval_bytes = std::size_t{32} << 20;
};

// Feeds committed entries to the application, and saves a checkpoint of it now and then.
class Applier {
 public:
  Applier(LogApplication& application, LogStorage& storage, CheckpointPolicy policy)
      : application_(application), storage_(storage), policy_(policy) {}

  LogPosition applied() const { return applied_; }
  LogPosition checkpointed() const { return checkpointed_; }

  void restore(const Checkpoint& checkpoint);
  // From within an entry's apply(), it is of the state after that entry.
  void request_checkpoint() { checkpoint_requested_ = true; }
  // Applies one batch, so that a long replay does not hold up the caller. True if another is ready.
  bool apply_through(LogIndex index);

  // Its next committed entry cannot be read.
  bool is_stuck() const { return stuck_at_ == applied_.index; }
  bool is_whole() const { return application_.is_whole(); }
  bool can_apply() const { return application_.is_whole() && application_.can_apply(); }

 private:
  // False if one is due and must wait for the next poll.
  bool checkpoint_if_due();

  LogApplication& application_;
  LogStorage& storage_;
  CheckpointPolicy policy_;
  std::optional<LogIndex> stuck_at_;
  LogPosition applied_ = log_origin;
  LogPosition checkpointed_ = log_origin;
  // Of the last, and set by the thread that finishes it.
  std::shared_ptr<std::atomic<std::size_t>> checkpoint_bytes_ = std::make_shared<std::atomic<std::size_t>>(0);
  std::size_t applied_since_checkpoint_bytes_ = 0;
  bool checkpoint_requested_ = false;
};

}  // namespace grove
