#pragma once

#include <absl/container/flat_hash_map.h>

#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {

// Finds a connection's possible resends by topic and payload alone. That holds for any broker, whatever ids
// and flags it gives a resend.
class Lookalikes {
 public:
  // A delivery of an earlier connection. It `is_open` unless the broker is known to have read its PUBACK.
  void add(Digest content, bool is_open) {
    Counts& counts = counts_[content];
    ++counts.all;
    counts.open += is_open ? 1 : 0;
  }

  // Whether the connection's next delivery may be one of those. Each can come again once.
  bool take(Digest content, bool dup) {
    const auto found = counts_.find(content);
    const bool is_open = found != counts_.end() && found->second.open > 0;
    // Open deliveries are resent before all else. After a crash, a broker may flag any as a resend.
    is_at_head_ = is_at_head_ && is_open;
    if (found == counts_.end() || !(dup || is_at_head_)) return false;
    found->second.open -= is_open ? 1 : 0;
    if (--found->second.all == 0) counts_.erase(found);
    return true;
  }

  void end_resends() { is_at_head_ = false; }

 private:
  struct Counts {
    std::uint32_t all = 0;
    std::uint32_t open = 0;
  };

  absl::flat_hash_map<Digest, Counts> counts_;
  bool is_at_head_ = true;
};

}  // namespace grove::mqtt
