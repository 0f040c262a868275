#pragma once

#include <set>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// Finds sources that move, but fall ever further behind the others. They delay nobody else's verdicts, so
// only the operator needs to know.
class SlowSources {
 public:
  // `front` is where most sources are. Call it about once a second.
  void observe(const Ledger& ledger, Round front, Micros now);
  const std::vector<SegmentId>& segments() const { return segments_; }

 private:
  struct Count {
    std::uint64_t token = 0;
    Round rounds = 0;  // How many the log held.
  };

  std::vector<Count> counts_;  // By the slots of the leases that were active.
  Round front_ = 0;
  Micros next_sample_ = 0;
  std::set<SegmentId> suspects_;  // Slow in the last sample.
  std::vector<SegmentId> segments_;
};

}  // namespace grove
