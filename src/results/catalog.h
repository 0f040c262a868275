#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <vector>

#include "results/chapter.h"
#include "results/index_file.h"
#include "results/view.h"

namespace grove {

// Which chapters of the log hold which rounds. The newest are in memory, so neither the event loop nor a
// reader of recent rounds waits for the index file.
class Catalog {
 public:
  static constexpr std::size_t max_saved_chapters_in_memory = 256;

  // An applied entry, as far as the catalog cares.
  struct Entry {
    LogIndex index = 0;
    bool opens_chapter = false;
    std::span<const RoundRange> accepted;
    std::span<const std::uint32_t> rejected;
    Round final_below = 0;
    Round present_end = 0;
    Micros unix_time = 0;
    std::shared_ptr<const store::Snapshot> snapshot;
  };

  explicit Catalog(IndexFile& file);

  // For the event loop. `state.reached` is past every round that the entries so far have a reading in.
  // `state.first_round` is the least that it may be. Returns whether the index has the chapters up to there.
  bool restore(const View& state, LogIndex first_in_log);
  void append(const Entry& entry, const std::shared_ptr<const Timeline>& timeline);
  void set_complete_below(std::vector<Round> by_series);

  // For one other thread, and never during restore.
  void save();
  void drop_before(Round first_round);

  LogIndex indexed_through() const { return indexed_through_; }
  LogIndex droppable_before() const { return droppable_before_; }

  View view() const;
  // Returns early once final_below has passed `round`.
  View wait_for_final(Round round, Micros timeout) const;

  // In order, the first `most` chapters from the one that holds this entry on.
  std::vector<Chapter> chapters_from(LogIndex entry, std::size_t most) const;

  // These throw RoundsGone if `rounds` starts before the oldest round kept.
  void require_kept(RoundRange rounds) const;
  // In order, the chapters that touch `rounds` and do not end before `first_entry`.
  std::vector<Chapter> chapters_of(RoundRange rounds, LogIndex first_entry = 0) const;
  // The parts of `rounds` outside which no round has a reading.
  std::vector<RoundRange> occupied(RoundRange rounds) const;
  // The first of `rounds` that may have a reading, or its end.
  Round next_occupied(RoundRange rounds) const;

 private:
  // Under the mutex. The file must be asked about the entries before the answer.
  LogIndex filed_before(RoundRange rounds) const;

  IndexFile& file_;
  std::atomic<LogIndex> indexed_through_ = 0;
  std::atomic<LogIndex> droppable_before_ = 0;

  mutable std::mutex mutex_;
  mutable std::condition_variable advanced_;
  View view_;
  std::deque<Chapter> recent_;
  Round reached_before_recent_ = 0;  // The file has nothing for later rounds that recent_ lacks.
  LogIndex unsaved_from_ = 0;        // The file's chapters from here on are out of date.
  bool changed_ = false;
};

}  // namespace grove
