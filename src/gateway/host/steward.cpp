#include "gateway/host/steward.h"

#include <algorithm>
#include <utility>

namespace grove::gateway {
namespace {

// By then any other host has taken over.
constexpr Micros longest_write = 10 * second;

journal::Tenure tenure_at(Steward::Order order) {
  if (order == Steward::Order::run) return journal::Tenure::stays;
  return order == Steward::Order::await_successor ? journal::Tenure::dismissed : journal::Tenure::going;
}

}  // namespace

Steward::Steps Steward::review(Host& host, Brokers brokers, Instant now) {
  host.set_tenure(tenure_at(order_), now.steady);
  host.review(now);
  Admission& admission = host.admission();
  const bool serves = host.intake_phase(now) == Phase::serving && host.reads_brokers();
  if (host.leads()) {
    // What only another host can receive waits for that host, however long it is away.
    const bool misses_inputs = !host.settings.has_all_inputs();
    if (misses_inputs || (serves && !inputs_term_)) admission.sealer.await_brokers_anew();
    admission.sealer.note_broker((brokers.one_is_away && host.reads_brokers()) || misses_inputs,
                                 admission.campus().outage, now);
    // Rows that passed meanwhile would hide from that host how long its senders have been waiting.
    if (host.settings.lacks_inputs) admission.await_senders(now);
    await_stalled_journal(admission, now);
  } else {
    writing_since_.reset();
  }
  host.is_stalled = writing_since_ && now.steady - *writing_since_ >= longest_write;
  const bool is_retired = host.phase(now) == Phase::retired;
  Steps steps{.stop_inputs = inputs_term_ && (!host.leads() || is_retired || inputs_term_ != admission.term)};
  if (steps.stop_inputs) inputs_term_.reset();

  if (order_ == Order::await_successor && host.has_successor(now.steady)) order_ = Order::leave_brokers;
  steps.leave_brokers = order_ == Order::leave_brokers;
  // To leave a broker takes a write, which would wait until the other member is dropped and can get nothing.
  if (steps.leave_brokers && !host.role().can_write) host.hand_over();
  steps.hand_over = steps.leave_brokers && (brokers.all_are_left || steps.stop_inputs || host.is_leaving());

  if (steps.hand_over) order_ = Order::hand_over;
  steps.start_inputs = order_ < Order::leave_brokers && serves && !inputs_term_;
  if (steps.start_inputs) inputs_term_ = admission.term;
  return steps;
}

// Senders wait for their answers meanwhile, and keep all that follows.
void Steward::await_stalled_journal(Admission& admission, Instant now) {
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

void Steward::ask_for_handover(bool awaits_successor) {
  order_ = std::max(order_,
                    order_ == Order::run && awaits_successor ? Order::await_successor : Order::leave_brokers);
}

}  // namespace grove::gateway
