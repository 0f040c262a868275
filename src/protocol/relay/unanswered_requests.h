#pragma once

#include <map>

#include "model/moments/lease.h"

namespace grove {

// Every request becomes part of the log, so each segment may have only so much on its way there, however
// often its sources say Hello or reconnect. A request weighs as much as it has ranges of sensors.
class UnansweredRequests {
 public:
  void add(std::uint64_t ticket, SegmentId segment, const Attach& attach) {
    const std::size_t weight = std::max<std::size_t>(attach.sensors.ranges().size(), 1);
    by_ticket_[ticket] = {segment, weight};
    weights_[segment] += weight;
  }
  // False if no such request waits.
  bool remove(std::uint64_t ticket) {
    const auto request = by_ticket_.extract(ticket);
    if (request) weights_[request.mapped().segment] -= request.mapped().weight;
    return !request.empty();
  }
  void clear() { *this = {}; }

  std::size_t weight_of(SegmentId segment) const {
    const auto found = weights_.find(segment);
    return found == weights_.end() ? 0 : found->second;
  }

 private:
  struct Sent {
    SegmentId segment = 0;
    std::size_t weight = 0;
  };

  std::map<std::uint64_t, Sent> by_ticket_;
  std::map<SegmentId, std::size_t> weights_;
};

}  // namespace grove
