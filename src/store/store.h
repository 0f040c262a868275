#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "store/snapshot.h"
#include "store/tuning.h"

namespace grove::store {

// A committed log entry, and the campus's settings as of it.
struct Entry {
  LogIndex index = 0;
  Micros unix_time = 0;
  RoundClock clock;  // It cannot change once the store has a cell.
  Retention retention;
  Round present = 0;  // The campus has passed the rounds before it, so their retention has begun.
  // For a flush that ends with this entry. Null if the campus needs none.
  std::shared_ptr<const Summarizer> summarizer;
};

// Takes one entry's cells, in any order. Several for the same series and round add up.
class Batch {
 public:
  // A cell with a count of 0 is ignored.
  void add(SeriesId series, Round round, const Cell& cell) { add_to_each(series, {round, round + 1}, cell); }
  void add_to_each(SeriesId series, RoundRange rounds, const Cell& cell);
  // Adds its records, extremes and bands. Its waves are partials of their own.
  void add(const Partial& partial);

 private:
  friend class Store;
  explicit Batch(Tail& tail) : tail_(tail) {}
  void finish();

  Tail& tail_;
  absl::flat_hash_map<Round, std::uint64_t> counts_;
};

// The sum of a log's cells: the recent ones in tails in memory, and the rest in blocks.
//
// Any thread may call it, and it has none of its own between calls. Flushes and compactions should have one
// each, so that a long merge holds up no flush. A call that throws has changed no answer, and may be made
// again.
class Store {
 public:
  // Keeps the reference. Reads only the manifest. The log must then be replayed from after flushed().
  explicit Store(Folder& folder, const Tuning& tuning = {});

  // These never wait for the disk.

  // Entries come in rising order, and one that the store has is ignored. `fill` must not throw. Returns
  // false, with nothing taken, while flushes are too far behind: then the same entry must come next.
  [[nodiscard]] bool append(const Entry& entry, absl::FunctionRef<void(Batch&)> fill) noexcept;
  // Whether append() would take another entry.
  bool has_room() const;
  // Makes all that was appended due for a flush.
  void seal();
  // Does so only if an entry of this time would, so that replicas' files still match.
  void seal_if_idle(Micros unix_time);
  // The entries up to this one are flushed, or due to be.
  LogIndex sealed() const;
  Snapshot snapshot() const;
  // The store needs no entry up to this one again.
  LogIndex flushed() const;
  // The blocks in which a read has met damage.
  std::vector<BlockInfo> damaged() const;

  // Upkeep. These two do one piece of work, and return false if there was none.

  bool flush();
  // It leaves out blocks that are known to be damaged.
  bool compact(Step step = uninterrupted);
  // Drops what is before the horizon, complete or not, and writes only the manifest. A reading that comes
  // later for a dropped round still counts in the resolutions that are kept. Ranges can still end at `seams`,
  // so their blocks stay until compact() has trimmed them.
  void expire(const Horizon& horizon, const Retention& retention = {}, std::span<const Round> seams = {});
  // Reads every block, so that damaged() is complete.
  void scrub(Step step = uninterrupted) const;

  // Copying from another store. The caller makes sure that both follow the same log.

  // The manifest's blocks of which there is no sound file here.
  std::vector<BlockInfo> lacking(const Manifest& manifest) const;
  // Stores a block whose bytes `fetch` gives, in pieces, to its argument. That mends a damaged block of the
  // same name at once, and any other waits for install(). Throws DamagedBlock if the bytes are wrong.
  void receive(const BlockInfo& block, absl::FunctionRef<void(absl::FunctionRef<void(ByteView)>)> fetch);
  // Replaces all blocks with the manifest's in one step, and keeps later entries. Returns false if it lacks a
  // block, or if the manifest ends before flushed() or inside a tail: a newer one will do. It may lack the
  // blocks that are `lost`, which then count as damaged.
  [[nodiscard]] bool install(const Manifest& manifest, std::span<const BlockInfo> lost = {});
  // Replaces some blocks with received ones that have the same cells. False if upkeep has taken any away.
  [[nodiscard]] bool exchange(std::span<const BlockInfo> own, std::span<const BlockInfo> received);

 private:
  struct SealedTail {
    Tail tail;
    Entry last;
  };

  std::shared_ptr<const BlockSet> blocks() const;
  // Writes the manifest as `change` leaves it, shows it to readers, and removes the blocks that it lost.
  void commit(absl::FunctionRef<void(Manifest&)> change);
  void show(std::shared_ptr<const BlockSet> blocks);
  void remove_unlisted_blocks();
  // Cuts one block that retention has passed down to its seams. False if there is none.
  bool trim(Step step);
  // Makes sure that no tail will hold entries on both sides of `index`. False if one does.
  bool cut_after(LogIndex index);

  // These need state_mutex_.
  void seal_tail();
  LogIndex sealed_through() const;
  Micros tail_period() const;
  bool is_full() const;

  Folder& folder_;
  const Tuning tuning_;
  const std::shared_ptr<PiecePool> pool_;

  // In the order of locking. The first three are held during I/O.
  std::mutex compaction_mutex_;
  std::mutex flush_mutex_;
  std::mutex commit_mutex_;
  mutable std::mutex state_mutex_;  // For all that follows.

  // Each entry up to last_ is in exactly one of these three, which are in the order of the log.
  std::shared_ptr<const BlockSet> blocks_;
  std::deque<SealedTail> sealed_;
  Tail tail_{pool_};

  Entry last_;
  Micros sealed_unix_ = 0;  // Of the last entry before tail_.
  LogIndex cut_ = 0;        // tail_ must be sealed before it takes a later entry.
  LogIndex refused_ = 0;    // No later entry may come before this one.
};

}  // namespace grove::store
