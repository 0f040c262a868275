#pragma once

#include <utility>
#include <vector>

#include "upgrade/format_9/stint.h"

namespace grove::format_9 {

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
  bool has_had_only(RunId run) const { return run_ == run && ended_.empty(); }

  // `passed` is all that the lease has reported or skipped so far.
  void begin(RunId run, RoundSet passed) {
    const RunId last = std::exchange(run_, run);
    if (ended_.empty() ? passed.empty() : passed == ended_.back().passed) return;
    ended_.push_back({last, std::move(passed)});
    if (ended_.size() <= max_kept) return;
    ended_.erase(ended_.begin());
    ended_.front().run = 0;
  }

  // For a run that awaits verdicts from round `first` on. What these do not hold, it has passed itself.
  std::vector<Stint> told_to(RunId run, Round first, const RoundSet& passed) const {
    std::vector<Stint> told = ended_;
    if (run != run_) told.push_back({run_, passed});
    std::erase_if(told, [&](const Stint& stint) { return stint.passed.end() <= first; });
    return told;
  }

  GROVE_FIELDS(run_, ended_)

 private:
  RunId run_ = 0;
  std::vector<Stint> ended_;
};

}  // namespace grove::format_9
