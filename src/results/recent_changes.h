#pragma once

#include <deque>
#include <mutex>

#include "model/moments/round_set.h"

namespace grove {

// Which rounds the newest entries of the log changed, so that streams know what to send again. For any
// thread.
class RecentChanges {
 public:
  static constexpr std::size_t max_ranges = 1 << 16;

  // It knows nothing of the entries up to this one.
  explicit RecentChanges(LogIndex after = 0) : forgotten_through_(after) {}

  // Indexes never fall.
  void add(LogIndex index, RoundRange rounds);
  // For the entries after one index, up to and with another. All rounds if it has forgotten some of them.
  RoundSet between(LogIndex after, LogIndex through) const;

 private:
  struct Change {
    LogIndex index = 0;
    RoundRange rounds;
  };

  mutable std::mutex mutex_;
  std::deque<Change> changes_;
  LogIndex forgotten_through_;
};

}  // namespace grove
