#include "clients/gateway/leases/hold_keeper.h"

#include "clients/gateway/spool/spooled_holds.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_unanswered_from_holds = 65'536;

HeldValue::Moment moment_of(const RoundClock& clock, Micros unix_time) {
  return {clock.round_at(unix_time), std::max<Micros>(unix_time - clock.origin_unix, 0) % clock.period};
}

}  // namespace

HoldKeeper::Taken HoldKeeper::take(SpooledLease& lease, const GatewaySensor& sensor,
                                   const Batch::Offer& offer, const Batch& /*batch*/, Instant /*now*/) {
  const LeaseTerms& terms = lease.terms();
  const HeldValue::Report held = HeldValue::report(moment_of(terms.clock, offer.unix_time), offer.value.steps,
                                                   sensor.hold, terms.clock.period);
  if (held.end <= std::max(terms.starts[terms.position_of(sensor.id)], lease.progress().sealed_below))
    return {.is_plain = true};
  const HeldValue::Outcome outcome = SpooledHolds(spool_, lease).add_report(sensor.id, held);
  if (outcome == HeldValue::Outcome::repeats) return {.refusal = Verdict::duplicate};
  if (outcome == HeldValue::Outcome::replaces) report_replaced(held.at.round, sensor.id);
  // An outdated one may still fill its own round.
  return {.is_plain = outcome == HeldValue::Outcome::outdated};
}

void HoldKeeper::end(SpooledLease& lease, SensorId sensor, const Batch::HoldEnd& end, const RoundClock& clock,
                     Micros horizon, Instant now) {
  // A time from a wrong clock would cut every value short until then.
  end_at(lease, sensor, moment_of(clock, end.unix_time > horizon ? sealer_.present(now) : end.unix_time));
}

void HoldKeeper::drop(SpooledLease& lease, SensorId sensor, const RoundClock& clock, Instant now) {
  if (lease.holds().values().contains(sensor)) end_at(lease, sensor, moment_of(clock, sealer_.present(now)));
}

void HoldKeeper::end_at(SpooledLease& lease, SensorId sensor, HeldValue::Moment at) {
  if (std::ranges::binary_search(lease.terms().sensors, sensor)) SpooledHolds(spool_, lease).end(sensor, at);
}

Round HoldKeeper::fill(SpooledLease& lease, Round ended, bool spool_is_full, Instant now) {
  if (lease.holds().values().empty()) return no_round;
  const LeaseTerms& terms = lease.terms();
  const Round repeatable = terms.clock.round_at(sealer_.repeatable_before(now));
  if (terms.leaving) {
    fill_before(lease, lease.waiting_reports() > 0 ? ended : std::min(ended, terms.leaves_at));
  } else if (!sealer_.awaits_backlog(now)) {
    fill_before(lease, repeatable);
  } else if (spool_is_full) {
    // The rest of the backlog needs room, and is no older than what has come.
    fill_before(lease, std::min(repeatable, lease.holds().newest_report_round() + 1));
  }
  return lease.holds().next_round();
}

void HoldKeeper::fill_before(SpooledLease& lease, Round end) {
  const Round first = std::max(lease.holds().next_round(), lease.progress().sealed_below);
  // After an outage the rounds are filled as they are answered, and half of the share is left for senders.
  const std::size_t room =
      std::min(max_unanswered_from_holds, max_spooled_readings_ / spool_.leases().size() / 2);
  if (first >= end || lease.reading_count() > room) return;
  end = std::min(end, first + 1 + (room - lease.reading_count()) / lease.holds().values().size());
  SpooledHolds(spool_, lease).fill(end, [&](SensorId sensor, const HeldValue::Report& lost) {
    report_replaced(lost.at.round, sensor);
  });
}

bool HoldKeeper::lets_go(const SpooledLease& lease) {
  return lease.waiting_reports() == 0 &&
         (!lease.terms().binds() ||
          std::max(lease.holds().next_round(), lease.progress().sealed_below) >= lease.terms().leaves_at);
}

std::vector<HeldReading> HoldKeeper::unanswered(const SpooledLease& lease) {
  std::vector<HeldReading> readings;
  for (const auto& [sensor, hold] : lease.holds().values()) {
    for (const HeldValue::Report& held : hold.reports()) {
      if (!held.is_answered)
        readings.push_back({held.at.round, lease.terms().position_of(sensor), held.steps});
    }
  }
  return readings;
}

void HoldKeeper::inherit(SpooledLease& lease, const HoldBequest& bequest) {
  SpooledHolds(spool_, lease).inherit(bequest);
}

void HoldKeeper::report_replaced(Round round, SensorId sensor) {
  report_.add(round, sensor, Verdict::duplicate, "another value of the sensor stands in each of its rounds");
}

}  // namespace grove::gateway
