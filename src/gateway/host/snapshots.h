#pragma once

#include <map>
#include <vector>

#include "gateway/journal/copy.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

struct JournalLimits {
  // Delivered readings are kept for a restore within both of these, and longer while a backup lacks them.
  Micros kept_for = 24 * (3600 * second);
  std::uint64_t kept_bytes = std::uint64_t{256} << 20;
  // A snapshot comes once the changes since the last have outgrown twice its size by this.
  std::uint64_t slack_bytes = std::uint64_t{4} << 20;
  // So much of a backlog is read at a time. The other hosts hear nothing of this one meanwhile, and no write
  // ends.
  std::size_t bytes_per_read = std::size_t{2} << 20;
  // A new primary reads so much of its backlog before it serves, and any more while it does.
  std::size_t backlog_bytes_before_service = std::size_t{32} << 20;
};

// The delivered records that a backup may lack.
struct Unbacked {
  Micros delivered_after = 0;   // By the primary's steady clock.
  std::uint64_t max_bytes = 0;  // The disks have no room for more.
};

// The snapshots that the journal still has. They tell where cargo begins, and what can be forgotten. Each
// snapshot stores this list, with itself as the last. Times are the journal's own, which go on from the last
// snapshot's by a primary's steady clock. So no wrong clock makes anything old.
class Snapshots {
 public:
  // Of the last, or 0.
  LogIndex last_index() const { return list_.empty() ? 0 : list_.back().index; }
  Micros last_time() const { return list_.empty() ? 0 : list_.back().time; }
  std::uint64_t kept_bytes() const { return list_.empty() ? 0 : bytes_ - list_.front().bytes_before; }
  bool is_due(const JournalLimits& limits, Micros time) const;
  // Whether only another snapshot can free room, and would free more than it takes.
  bool would_free_room(const Spool& spool) const;

  void note_changes(std::size_t bytes) { bytes_ += bytes + record_overhead; }
  void add(const Spool& spool, Micros time);
  // Of the one that was added last.
  void note_place(LogIndex index) { list_.back().index = index; }
  void note_size(std::size_t bytes) { bytes_ += list_.back().size = bytes; }

  // The reader wants nothing of the changes before this record.
  LogIndex start_for(const CargoReader& reader) const;
  // If the copy has lost its earlier records, it notes in the spool what has gone with them.
  void note_start(LogIndex first_record, Spool& spool) const;
  // Notes which of them now follow only what the log of this history has. `now` is the steady clock.
  void note_deliveries(const Spool& spool, HistoryId history, Micros now);
  struct Trimming {
    std::optional<LogIndex> first_needed;  // If that record has changed.
    bool awaits_backup = false;            // A later backup would let more go.
  };
  // Drops what is delivered, past the limits and backed up, here and from the spool. The last snapshot must
  // be committed, and so must a change after it.
  Trimming forget(Spool& spool, const JournalLimits& limits, Unbacked unbacked, Micros time);

 private:
  static constexpr std::size_t record_overhead = 48;

  struct Snapshot {
    LogIndex index = 0;
    Micros time = 0;
    std::uint64_t bytes_before = 0;
    std::uint64_t size = 0;
    std::map<std::uint64_t, CargoMark> cargo_ends;  // By token: of all cargo that precedes it.
    std::vector<std::uint64_t> delivered;           // The tokens of the leases that were over.
    // When this primary first saw that the log had all cargo before it. It is not stored.
    Micros delivered_at = never;

    bool follows_only_delivered(const Spool& spool) const;

    GROVE_FIELDS(index, time, bytes_before, size, cargo_ends, delivered)
  };

  std::vector<Snapshot> list_;
  std::uint64_t bytes_ = 0;  // That have ever been written.
  HistoryId history_ = 0;    // Of the deliveries that it has noted.

 public:
  GROVE_FIELDS(list_, bytes_)
};

}  // namespace grove::gateway
