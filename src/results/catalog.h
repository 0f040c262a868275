#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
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
  static constexpr std::size_t max_saved_chapters_in_memory = 4096;

  // An applied entry, as far as the catalog cares.
  struct Entry {
    LogIndex index = 0;
    bool opens_chapter = false;
    std::span<const RoundRange> accepted;
    std::span<const std::uint32_t> rejected;
    Round final_below = 0;
    Micros unix_time = 0;
  };

  explicit Catalog(IndexFile& file);

  // For the event loop. `state.reached` is past every round that the entries so far have a reading in.
  void restore(const View& state, LogIndex first_in_log);
  void append(const Entry& entry, const std::shared_ptr<const Timeline>& timeline);

  // For one other thread, and never during restore.
  void save();
  void drop_rounds_final_before(Micros unix_time);

  LogIndex indexed_through() const { return indexed_through_; }
  LogIndex droppable_before() const { return droppable_before_; }

  View view() const;
  // Returns early once final_below has passed `round`.
  View wait_for_final(Round round, Micros timeout) const;

  // These throw RoundsGone if `rounds` starts before the oldest round kept.
  std::vector<Chapter> chapters_of(RoundRange rounds) const;
  // The parts of `rounds` outside which no round has a reading.
  std::vector<RoundRange> occupied(RoundRange rounds) const;
  // The first of `rounds` that may have a reading, or its end.
  Round next_occupied(RoundRange rounds) const;

 private:
  // In order, from the first chapter that has reached past `round`, until `visit` returns false.
  void scan(Round round, const std::function<bool(const Chapter&)>& visit) const;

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
