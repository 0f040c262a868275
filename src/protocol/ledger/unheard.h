#pragma once

#include <set>

#include "protocol/ledger/namesakes.h"
#include "protocol/seats/seats.h"

namespace grove {

// The sensors that a gateway may have had unknown to a restored log. Rounds wait for each, with no timer:
// journal/one-gate-for-a-restore.md.
class Unheard {
 public:
  void await_all(const Campus& campus);
  // These ids are of edits that were lost, and that have been applied again.
  void await_lost_ids(SensorRange ids, const Campus& campus, const Namesakes& namesakes);
  // From now on only a person ends the wait, and the sensors keep their owners until then.
  void close_gate() { is_gate_closed_ = true; }

  void hear_sender(SensorId sensor, const Namesakes& namesakes);
  void give_up(const SensorSet& sensors);
  // No edit that is applied again renews the wait there.
  void give_up_segment(SegmentId segment) { given_up_.insert(segment); }

  bool empty() const { return ids_.empty(); }
  bool has(SensorId sensor) const { return ids_.contains(sensor); }
  bool has_any(const SensorSet& sensors) const;
  std::uint64_t end_id() const { return ids_.end(); }
  bool awaits_person() const { return is_gate_closed_ && !empty(); }
  // Under any of its ids.
  bool awaits_person(SensorId sensor, const Namesakes& namesakes) const;

 private:
  RoundSet ids_;
  std::set<SegmentId> given_up_;
  bool lacks_lost_log_ = false;
  bool is_gate_closed_ = false;

 public:
  GROVE_FIELDS(ids_, given_up_, lacks_lost_log_, is_gate_closed_)
};

}  // namespace grove
