#pragma once

#include <utility>
#include <vector>

#include "model/moments/round_set.h"

namespace grove::old {

// One life of a source, or 0.
using RunId = std::uint64_t;

struct Stint {
  RunId run = 0;
  RoundSet passed;  // All that the lease had reported or skipped when this stint ended.

  GROVE_FIELDS(run, passed)
};

// Which run passed each round of a lease. Sums do not show whose row counted, so a run needs this to know
// whether it was its own.
class Stints {
 public:
  // Of those that passed any round. The earliest stands for all before it too, under no run.
  static constexpr std::size_t max_kept = 256;

  Stints() = default;
  explicit Stints(RunId first) : run_(first) {}

  RunId run() const { return run_; }
  bool empty() const { return run_ == 0 && ended_.empty(); }

  // `passed` is all that the lease has reported or skipped so far.
  void begin(RunId run, RoundSet passed) {
    const RunId last = std::exchange(run_, run);
    if (ended_.empty() ? passed.empty() : passed == ended_.back().passed) return;
    ended_.push_back({last, std::move(passed)});
    if (ended_.size() <= max_kept) return;
    ended_.erase(ended_.begin());
    ended_.front().run = 0;
  }

  GROVE_FIELDS(run_, ended_)

 private:
  RunId run_ = 0;
  std::vector<Stint> ended_;
};

}  // namespace grove::old
