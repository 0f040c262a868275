#pragma once

#include <tuple>
#include <vector>

#include "base/codec.h"
#include "base/history_id.h"

namespace grove::gateway {

// One stretch in which a gateway served. A later one compares higher, whichever gateway it is of, because the
// collector numbers all grants of a history in order.
struct Service {
  std::uint64_t incarnation = 0;  // Of the newest lease that it had.
  std::uint64_t number = 0;       // Tells apart stretches under the same leases.
  HistoryId history = 0;          // Of that lease.

  auto operator<=>(const Service& other) const {
    return std::tie(history, incarnation, number) <=>
           std::tie(other.history, other.incarnation, other.number);
  }
  bool operator==(const Service&) const = default;
  GROVE_FIELDS(incarnation, number, history)
};

// Whose the inputs' notes are. It is forgotten with the last lease.
struct ServiceRecord {
  Service own;        // This gateway's last, if it has served.
  Service heard;      // The latest of any other gateway that the grants have told of.
  Service inherited;  // The latest whose estate it has taken.
  // The incarnations of the leases that predecessors had yet to give up, in increasing order.
  std::vector<std::uint64_t> leaving;
  Micros clock_lead = 0;  // How far this gateway's clock was ahead of the collector's.
  Micros clock_lag = 0;   // Or behind it.

  bool operator==(const ServiceRecord&) const = default;
  GROVE_FIELDS(own, heard, inherited, leaving, clock_lead, clock_lag)
};

}  // namespace grove::gateway
