#pragma once

#include <optional>

#include "protocol/mesh/link_set.h"

namespace grove {

// Counts what a node sends on its links, and decides when that is worth telling the leader. A steady load is
// told once, and the most restless one a few times a minute, so that thin links lose nothing by it.
class UseMeter {
 public:
  static constexpr Micros shortest_sample = 3 * second;
  static constexpr Micros mean_report_gap = 15 * second;
  static constexpr Micros reports_in_burst = 4;

  // Every link in use, if one has moved by a step since the last report. It needs no timer: probes wake even
  // an idle node every few seconds.
  std::optional<std::vector<LinkUse>> report(LinkSet& links, Micros now);
  // For when the last report may have been lost, or has gone to an earlier leader.
  void repeat() { owes_report_ = true; }

 private:
  struct Counters {
    ConnectionId connection = 0;
    std::uint64_t wire_bytes = 0;
    std::uint64_t data_bytes = 0;
  };

  LinkUse sample(const MeshLink& link, Micros span);

  // Both are by link.
  std::vector<Counters> counters_;
  std::vector<LinkUse> reported_;
  std::optional<Micros> sampled_at_;
  Micros allowed_at_ = std::numeric_limits<Micros>::min();
  bool owes_report_ = false;
};

}  // namespace grove
