#pragma once

#include <functional>

#include "upgrade/format_9/completeness.h"
#include "upgrade/format_9/frontiers.h"

namespace grove::format_9 {

// Cuts the sensors into cohorts: runs of ids that the ledger treats alike, so that the first can stand for
// all. They are cut anew only in the pages whose leases have changed.
class Cohorts {
 public:
  struct Cohort {
    SensorRange sensors;
    Completeness::SourceId source = 0;
  };
  struct Rules {
    std::function<bool(SensorId, SensorId)> are_alike;
    std::function<Completeness::Stake(SensorId)> stake_of;
  };

  void update(const Frontiers& frontiers, const Rules& rules);

  // Calls visit(const Cohort&), in order of id.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const Page& page : pages_) std::ranges::for_each(page.cohorts, std::ref(visit));
  }
  // Each cohort is one of its sources.
  Completeness& completeness() { return completeness_; }

 private:
  struct Page {
    std::uint64_t version = 0;
    std::vector<Cohort> cohorts;
  };

  std::vector<Cohort> cut(SensorRange sensors, const Rules& rules);

  std::vector<Page> pages_;
  Completeness completeness_;
};

}  // namespace grove::format_9
