#pragma once

#include <set>

#include "protocol/ledger/namesakes.h"
#include "protocol/seats/seats.h"

namespace grove {

// The sensors that a gateway may have had unknown to a restored log. Rounds wait for each, with no timer,
// until its present source has spoken or a person has given that gateway up:
// journal/one-gate-for-a-restore.md.
class Unheard {
 public:
  void await_all(const Campus& campus);
  // These ids are of edits that were lost, and that have been applied again.
  void await_lost_ids(SensorRange ids, const Campus& campus, const Namesakes& namesakes);

  void hear(SensorId sensor, const Namesakes& namesakes);
  void hear_gateway_in(SegmentId segment) { with_named_gateway_.erase(segment); }
  void give_up(const SensorSet& sensors);
  // No edit that is applied again renews the wait there.
  void give_up_segment(SegmentId segment) { given_up_.insert(segment); }

  bool empty() const { return ids_.empty(); }
  bool has(SensorId sensor) const { return ids_.contains(sensor); }
  bool has_any(const SensorSet& sensors) const;
  std::uint64_t end_id() const { return ids_.end(); }
  // The campus names a gateway for its segment, so no sender may take its rounds.
  bool is_reserved(SensorId sensor, const Campus& campus) const {
    return has(sensor) && with_named_gateway_.contains(campus.sensors[sensor].segment);
  }

  // Format 8 awaited only segments with a named gateway.
  void await_segment(SegmentId segment, const Campus& campus);

 private:
  RoundSet ids_;
  std::set<SegmentId> with_named_gateway_;  // That has yet to speak.
  std::set<SegmentId> given_up_;
  bool lacks_lost_log_ = false;

 public:
  GROVE_FIELDS(ids_, with_named_gateway_, given_up_, lacks_lost_log_)
};

}  // namespace grove
