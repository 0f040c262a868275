#pragma once

#include <set>
#include <unordered_map>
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
  std::unordered_map<std::uint64_t, Round> counts_;  // By token: how many rounds the log held.
  Round front_ = 0;
  Micros next_sample_ = 0;
  std::set<SegmentId> suspects_;  // Slow in the last sample.
  std::vector<SegmentId> segments_;
};

}  // namespace grove
