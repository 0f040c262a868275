#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/units.h"

namespace grove {

// This replica's disk holds as committed what the others' log does not have.
class LogsDiverge : public UserError {
 public:
  using UserError::UserError;
};

// What the log drives. Every replica makes the same apply calls in the same order.
class LogApplication {
 public:
  virtual ~LogApplication() = default;

  // A committed entry: synced on a majority, and readable from this replica's own storage.
  virtual void apply(LogIndex index, ByteView entry) = 0;
  // The state after the last applied entry.
  virtual Bytes checkpoint() const = 0;
  // The same, with the slow part left to a function that any thread may call once, while more is applied.
  virtual std::function<Bytes()> draft_checkpoint() const {
    return [state = checkpoint()] { return state; };
  }
  virtual void restore(LogIndex index, ByteView checkpoint) = 0;
  // False while it fetches what a checkpoint leaves out. The replica then neither applies, acknowledges nor
  // votes, so every majority holds all of the past.
  virtual bool is_whole() const { return true; }
  // False while the next entry must wait. Poll the log when either of these changes.
  virtual bool can_apply() const { return true; }
  // Asked before the entry is applied. If it is false, so is can_apply() until it is worth asking again.
  virtual bool is_ready_for(ByteView /*entry*/) { return true; }
  // False if the process should hear its peers before more is applied. It is true at first in each poll.
  virtual bool has_time_left() const { return true; }
};

// The collector's side of the log.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // The term in which this replica leads, once it has applied every entry of earlier terms; else 0.
  virtual std::uint64_t leading_term() const = 0;
  // False while a majority cannot store more, as on full disks.
  virtual bool has_room() const = 0;
  // Requires leading_term() != 0. While that term lasts, entries are applied in the order proposed,
  // with none left out, and never from inside this call.
  virtual void propose(Bytes entry) = 0;
};

inline constexpr std::size_t max_entry_bytes = std::size_t{256} << 20;

}  // namespace grove
