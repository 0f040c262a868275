#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "model/campus/campus.h"

namespace grove::gateway {

// Which segments' links the loop has yet to wake. The intake's lock guards it.
class LinkWakes {
 public:
  // Returns true for the first since take_all(), and the loop must then be told.
  bool add(SegmentId segment) {
    return !resting_.contains(segment) && woken_.insert(segment).second && woken_.size() == 1;
  }
  // Calls wake(SegmentId).
  template <class Wake>
  void take_all(Wake wake) {
    for (const SegmentId segment : woken_) wake(segment);
    woken_.clear();
  }
  // A link that rests is not woken. It has set a timer for its next turn, and looks at everything then.
  void set_resting(SegmentId segment, bool is_resting) {
    if (is_resting) {
      resting_.insert(segment);
    } else {
      resting_.erase(segment);
    }
  }

 private:
  absl::flat_hash_set<SegmentId> woken_;
  absl::flat_hash_set<SegmentId> resting_;
};

}  // namespace grove::gateway
