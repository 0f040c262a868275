#pragma once

#include <map>
#include <set>

#include "model/campus/campus.h"
#include "upgrade/format_9/completeness.h"
#include "upgrade/format_9/seats.h"

namespace grove::format_9 {

// The rounds and series that wait for seats without a track: those of an offer, or of a lease.
class SeatWaits {
 public:
  // They add nothing before `closed_below`, or before their own first rounds.
  void set(Revision order, const Seats& seats, Round closed_below, const Campus& campus);
  void erase(Revision order);

  // It is no_round if none waits.
  Round first_round() const { return rounds_.empty() ? no_round : *rounds_.begin(); }
  // The same for each series.
  const std::vector<Round>& by_series(const Campus& campus) const;

 private:
  struct Wait {
    Completeness::SourceId source = 0;
    Round first_start = no_round;
    Round round = 0;
  };

  std::map<Revision, Wait> waits_;
  std::multiset<Round> rounds_;
  mutable Completeness completeness_;
};

}  // namespace grove::format_9
