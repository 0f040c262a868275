#pragma once

#include <map>

#include "base/backoff.h"
#include "planner/plan.h"
#include "protocol/wire/messages.h"

namespace grove {

struct SlowRelay {
  NodeId relay = 0;
  Ailment ailment = Ailment::none;
  bool is_passed_over = false;

  GROVE_FIELDS(relay, ailment, is_passed_over)
};

// The relays that have found themselves far slower than their neighbours, and which of them the campus can do
// without. Surveys leave those out, so they are repaired around as if they were dead.
class SlowRelays {
 public:
  struct Situation {
    const Campus& campus;
    const Echo& findings;
    const Plan& plan;
    double rounds_per_s = 0;  // That the campus now achieves.
  };

  void hear(const Complaint& complaint, const Campus& campus, Micros now);
  // Whether time alone calls for a review. One is also needed after each survey.
  bool is_due(Micros now) const { return now >= review_at_; }
  // Returns whether passed_over() has changed.
  bool review(const Situation& situation, Micros now);

  const RoundSet& passed_over() const { return passed_over_; }
  std::vector<SlowRelay> all() const;

 private:
  struct Case {
    Complaint complaint;
    Micros heard_at = 0;
    // It is tried again this long after its last complaint. A relay may be well only while it has no work.
    Backoff probation{5 * second, 600 * second, 600 * second};
    bool is_open = false;
    Micros needed_until = 0;
  };

  LinkRates rates_without(const RoundSet& relays, const Situation& situation) const;

  std::map<NodeId, Case> cases_;
  RoundSet passed_over_;
  Micros review_at_ = never;
};

}  // namespace grove
