#pragma once

#include <algorithm>
#include <deque>

#include "base/delays.h"

namespace grove {

// When this replica's log grew and was applied, from which follow the time of a commit and how far behind
// another replica is.
class LogTimes {
 public:
  // Call it whenever either index may have moved.
  void follow(LogIndex last, LogIndex applied, bool leads, Micros now) {
    if (!leads) proposed_.clear();
    if (leads && last > applied && (proposed_.empty() || last > proposed_.back().index))
      proposed_.push_back({last, now});
    for (; !proposed_.empty() && proposed_.front().index <= applied; proposed_.pop_front())
      commits_.add(now - proposed_.front().time);
    if (applied <= applied_) return;
    const LogIndex first = std::exchange(applied_, applied) + 1;
    if (!marks_.empty() && now - marks_.back().time < mark_gap) return;
    if (marks_.size() == most_marks) thin_out();
    marks_.push_back({first, now});
  }

  // From proposing an entry until it is applied, while this replica leads.
  TimeSpent commits() const { return commits_; }
  // For how long this replica has had an entry that one at `applied` lacks. It may be longer, most of all
  // after many hours.
  Micros lag_of(LogIndex applied, Micros now) const {
    const auto lacked = std::ranges::upper_bound(marks_, applied, {}, &Mark::index);
    return lacked == marks_.end() ? 0 : now - lacked->time;
  }

 private:
  static constexpr Micros mark_gap = 100 * millisecond;
  static constexpr std::size_t most_marks = 4096;

  struct Mark {
    LogIndex index = 0;
    Micros time = 0;
  };

  // It drops every second mark of the older half, so the past gets ever coarser.
  void thin_out() {
    std::deque<Mark> kept;
    for (std::size_t at = 0; at < marks_.size(); at += at < most_marks / 2 ? 2 : 1)
      kept.push_back(marks_[at]);
    marks_ = std::move(kept);
  }

  std::deque<Mark> proposed_;
  TimeSpent commits_;
  std::deque<Mark> marks_;
  LogIndex applied_ = 0;
};

}  // namespace grove
