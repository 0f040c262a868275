#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/consensus/membership.h"

namespace grove {

struct StoredEntry {
  Term term = 0;
  std::shared_ptr<const Bytes> content;  // Empty in the entry with which a leader opens its term.

  // What the entry counts for against limits on memory, so that tiny entries are limited too.
  std::size_t weight_bytes() const { return content->size() + 96; }
};

// The application's state after the entry at `position`.
struct Checkpoint {
  LogPosition position;
  Bytes state;

  GROVE_FIELDS(position, state)
};

// A replica's disk. Appends and checkpoints reach it in the background, and the driver polls the
// consensus machine when they have. Every call sees the effect of earlier calls at once.
class LogStorage {
 public:
  virtual ~LogStorage() = default;

  // 0 on an empty disk. Bootstrapping is saving term 1.
  virtual Term term() const = 0;
  // Durable on return.
  virtual void save_term(Term term) = 0;

  virtual Membership membership() const = 0;
  // Durable on return.
  virtual void save_membership(const Membership& membership) = 0;

  // A founder has agreed to begin the log, and has stored none of it yet, so its empty log is no loss. That
  // ends before synced_index() or base() first moves, and holds again once every entry has been truncated.
  virtual bool is_founder() const = 0;
  // For an empty log. Durable on return.
  virtual void become_founder() = 0;

  // What precedes the first entry that is kept: the origin, or a checkpoint.
  virtual LogPosition base() const = 0;
  virtual LogPosition last() const = 0;
  // How far the log went before damage cut it. Until it is that long again, it lacks what it has promised.
  virtual LogPosition once_reached() const = 0;
  virtual LogIndex synced_index() const = 0;
  virtual std::size_t unsynced_bytes() const = 0;
  // False when the disk is nearly full or failing. Appends are still taken, and wait.
  virtual bool has_room() const = 0;

  virtual void append(StoredEntry entry) = 0;
  virtual void truncate_after(LogIndex index) = 0;
  // Entries from `first` on, until they weigh `enough_bytes`. It stops short at a damaged or dropped one.
  virtual std::vector<StoredEntry> read(LogIndex first, std::size_t enough_bytes) = 0;

  // Of a synced entry. May be left out when the disk is busy or full.
  virtual void save_checkpoint(Checkpoint checkpoint) = 0;
  // The same, but it may call `finish` for the state on another thread.
  virtual void save_draft(LogPosition position, std::function<Bytes()> finish) {
    save_checkpoint({position, std::exchange(finish, nullptr)()});
  }
  // The newest at or before `index` and not before base(). Null stands for the origin.
  virtual std::optional<Checkpoint> load_checkpoint(LogIndex index) = 0;
  // Moves base() to the newest checkpoint before `index`, if there is one. A crash may undo that.
  virtual void drop_before(LogIndex index) = 0;
  // Replaces the whole log with a checkpoint. Durable on return.
  virtual void reset(const Checkpoint& checkpoint) = 0;

  // A committed entry that a read found damaged.
  virtual std::optional<LogIndex> damaged_index() const { return std::nullopt; }
  // Overwrites it, and those after it, with a peer's copies.
  virtual void mend(LogIndex /*first*/, const std::vector<StoredEntry>& /*entries*/) {}
};

}  // namespace grove
