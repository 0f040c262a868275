#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/collector/collector_host.h"

namespace grove {

// Keeps a replica's long jobs out of each other's turns of the loop. Between two turns, what the first job
// has made is sent, and peers are heard. A job that is put off gets a later turn whatever else that holds, so
// none can starve.
class TurnBudget {
 public:
  // No job begins later in a turn, unless the turn is its own.
  static constexpr Micros time_to_begin = 5 * millisecond;

  void begin_turn(Micros began) {
    began_ = began;
    owner_.reset();
    if (put_off_.empty()) return;
    owner_ = put_off_.front();
    put_off_.erase(put_off_.begin());
  }

  bool admits(LoopJob job, Micros now) {
    if (owner_ ? owner_ == job : now - began_ < time_to_begin) {
      owner_.reset();
      std::erase(put_off_, job);
      return true;
    }
    if (std::ranges::count(put_off_, job) == 0) put_off_.push_back(job);
    return false;
  }

 private:
  Micros began_ = 0;
  std::optional<LoopJob> owner_;  // Until it has begun.
  std::vector<LoopJob> put_off_;
};

}  // namespace grove
