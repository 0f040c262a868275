#pragma once

#include "io/storage/disk_log.h"
#include "upgrade/format_9/activity.h"
#include "upgrade/net_cells.h"
#include "upgrade/old_log/replay.h"

namespace grove::upgrade {

// All that an old log still has: a checkpoint or nothing, and the entries after that.
class OldLog {
 public:
  using Visit = std::function<void(LogIndex, const old::LogEntry&)>;

  // Keeps the reference.
  explicit OldLog(DiskLog& log) : log_(log), start_(log.load_checkpoint(log.base().index)) {}

  // The entry before the first.
  LogIndex base() const { return start_ ? start_->position.index : log_origin.index; }
  LogPosition last() const { return log_.last(); }

  // Returns the sensors' activity as it is stored there.
  ByteView start(old::Replay& replay) const { return start_ ? replay.restore(start_->state) : ByteView(); }
  // `visit` must apply each entry to the replay's ledger.
  void read(old::Replay& replay, const Visit& visit) const;

 private:
  const DiskLog& log_;
  std::optional<Checkpoint> start_;
};

// What a first pass over the log finds.
struct LogSurvey {
  explicit LogSurvey(const OldLog& log);

  Round first_whole_round = 0;  // Retention may have cut readings of earlier ones.
  old::Replay end;
  format_9::Activity activity;
  NetCells cells;
};

}  // namespace grove::upgrade
