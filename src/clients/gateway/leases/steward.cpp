#include "clients/gateway/leases/steward.h"

#include <algorithm>
#include <utility>

namespace grove::gateway {

Steward::Steps Steward::review(Admission& admission, Brokers brokers, Instant now) {
  const Ownership& ownership = admission.ownership;
  admission.ownership.note_running(now);
  admission.review(now);
  admission.sealer.note_broker(brokers.one_is_away, admission.campus().outage, now);
  await_stalled_disk(admission, now);
  ServiceRecord record = admission.spool.services();
  const Micros lead = admission.sealer.follow_clock_lead(record.clock_lead - record.clock_lag, now);
  record.clock_lead = std::max<Micros>(lead, 0);
  record.clock_lag = std::max<Micros>(-lead, 0);
  admission.spool.set_services(record);

  Steps steps{.wake_uplinks = ownership.phase() != phase_ || ownership.doubts() != doubts_,
              .stop_inputs = inputs_term_ && inputs_term_ != ownership.term()};
  steps.renew_links = std::exchange(told_count_, admission.told_count()) != admission.told_count();
  const bool needs_witness = ownership.needs_witness(now.steady);
  steps.dismiss_witness = ownership.doubts() != doubts_ || !needs_witness;
  steps.call_witness = needs_witness && (steps.dismiss_witness || !has_witness_);
  has_witness_ = needs_witness;
  phase_ = ownership.phase();
  doubts_ = ownership.doubts();
  if (steps.stop_inputs) inputs_term_.reset();
  steps.erase_service_mark = std::ranges::any_of(ownership.titles(), [&](const auto& each) {
    return ownership.is_disowned(each.first) || (each.second.was_taken && phase_ == Phase::confirming);
  });
  steps.mark_service = phase_ == Phase::serving && !steps.erase_service_mark;

  if (order_ == Order::hand_over_when_in_reach && !ownership.is_partly_cut_off(now.steady) &&
      admission.spool.parked().empty())
    order_ = Order::leave_brokers;
  steps.leave_brokers = order_ == Order::leave_brokers;
  steps.hand_over = steps.leave_brokers && (brokers.all_are_left || steps.stop_inputs);
  if (steps.hand_over) order_ = Order::hand_over;
  steps.start_inputs = order_ < Order::leave_brokers && phase_ == Phase::serving && !inputs_term_;
  if (steps.start_inputs) inputs_term_ = ownership.term();
  return steps;
}

// Senders wait for their answers meanwhile, and keep all that follows.
void Steward::await_stalled_disk(Admission& admission, Instant now) {
  const Spool& spool = admission.spool;
  const bool has_written = std::exchange(writes_ended_, spool.writes_ended()) != spool.writes_ended();
  if (has_written || spool.writes_needed() == spool.writes_ended()) writing_since_.reset();
  if (spool.writes_needed() > spool.writes_ended() && !writing_since_) writing_since_ = now.steady;
  if (!writing_since_) return;
  const Micros taken = now.steady - *writing_since_;
  if (taken >= Sealer::backlog_pause / 2) admission.sealer.prolong_wait(now);
  // A shorter write makes no punctual reading late, and a slow disk would renew the wait for ever.
  const Micros stall =
      std::clamp(admission.settings.lateness / 2, Sealer::backlog_pause / 2, Sealer::flush_patience);
  if (taken >= stall) admission.sealer.await_senders(now);
}

void Steward::ask_for_handover() {
  if (order_ == Order::hand_over_when_in_reach) order_ = Order::leave_brokers;
  if (order_ == Order::run) order_ = Order::hand_over_when_in_reach;
}

}  // namespace grove::gateway
