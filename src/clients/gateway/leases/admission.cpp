#include "clients/gateway/leases/admission.h"

#include <fmt/format.h>

#include "base/assert.h"

namespace grove::gateway {

Admission::Admission(IntakeSettings given, SpoolDisk& disk, std::shared_ptr<const Campus> campus,
                     VerdictReport::Output output, Instant now)
    : settings(given),
      spool(disk, *campus, settings.spool_slack_bytes),
      sealer(settings.lateness),
      report(settings.reported, std::move(output)),
      holds(spool, sealer, report, settings.max_spooled_readings) {
  serve(std::move(campus), {}, now);
  recent_.restore(spool.notes(RecentReadings::note_key));
  for (const auto& [segment, lease] : spool.leases()) {
    duties_[segment].heard_at = now.steady;
    if (lease.terms().token_was_granted) sealer.await_senders(now);
    if (!lease.terms().binds()) continue;
    set_routes(lease, spool.find(segment));
    clock_ = lease.terms().clock;
  }
}

void Admission::serve(std::shared_ptr<const Campus> campus, std::span<const SensorId> sensors, Instant now) {
  campus_ = std::move(campus);
  report.set_campus(campus_);
  routes_.resize(campus_->sensors.size());
  accepts_.resize(campus_->segments.size());
  for (auto& [segment, duty] : duties_) duty.sensors.clear();
  for (SegmentId segment = 0; segment < campus_->segments.size(); ++segment) {
    // Only a retired gateway's segment can be removed, and then there is no relay left to ask.
    SpooledLease* lease = spool.find(segment);
    if (lease != nullptr && campus_->segments[segment].relays.empty()) close(*lease, Verdict::expired);
  }
  for (const SensorId sensor : sensors) {
    SpooledLease* lease =
        campus_->sensors[sensor].hold == 0 ? spool.find(campus_->sensors[sensor].segment) : nullptr;
    if (clock_ && lease != nullptr) holds.drop(*lease, sensor, *clock_, now);
    Duty& duty =
        duties_.try_emplace(campus_->sensors[sensor].segment, Duty{.heard_at = now.steady}).first->second;
    GROVE_ASSERT(duty.sensors.empty() || duty.sensors.back() < sensor);
    duty.sensors.push_back(sensor);
  }
}

void Admission::set_routes(const SpooledLease& lease, SpooledLease* target) {
  std::uint32_t position = 0;
  for (const SensorId sensor : lease.terms().sensors) routes_[sensor] = {target, position++};
}

void Admission::bind(SpooledLease& lease, const LeaseGrant& grant, Instant now) {
  LeaseTerms terms = lease.terms();
  terms.token_was_granted = true;
  clock_ = terms.clock = grant.clock;
  terms.starts = grant.starts;
  LeaseProgress progress = lease.progress();
  const std::optional<OpenRounds>& open = grant.inheritance;
  const bool has_all_cells = open && open->cells_key == terms.former_cells;
  if (!has_all_cells) terms.former_cells = 0;
  if (open)
    progress.passed_below =
        std::max(progress.passed_below, open->reopen(terms, grant.sealed_below, *campus_));
  // Nothing can be added before the first start, so it is as good as sealed.
  progress.sealed_below =
      std::max({progress.sealed_below, std::ranges::min(terms.starts), open ? open->sealed_below : 0});
  progress.passed_below = std::max(progress.passed_below, progress.sealed_below);
  spool.advance(lease, progress);
  spool.set_terms(terms);
  if (open && !has_all_cells) {
    for (const OpenRounds::Page& page : open->pages) spool.add_cells(lease, page.number, page.cells);
    holds.inherit(lease, open->holds);
  }
  set_routes(lease, &lease);

  if (open) sealer.await_senders(now);
  if (std::exchange(duty(terms.segment).is_standby, false)) {
    takeover_until_ = now.steady + stall_time;
    sealer.await_brokers_anew();
  }
}

void Admission::succeed(SpooledLease& lease, LeaseTerms heir) {
  set_routes(lease, nullptr);
  heir.former_cells = lease.terms().cells_key();
  spool.set_terms(heir);
}

void Admission::answer(const SpooledLease& lease, std::span<const HeldReading> readings, Verdict verdict) {
  if (verdict == Verdict::saved && !report.lists_saved())
    return report.count_saved(std::ranges::count(readings, false, &HeldReading::is_repeat));
  for (const auto& [round, position, steps, is_repeat] : readings) {
    const SensorId sensor = lease.terms().sensors[position];
    if (!is_repeat) report.add(round, sensor, verdict);
    if (verdict != Verdict::saved) spool.add_undelivered({round, sensor, steps});
  }
}

void Admission::close(SpooledLease& lease, Verdict verdict) {
  answer(lease, lease.rows_from(0), verdict);
  answer(lease, lease.supplements(), verdict);
  answer(lease, HoldKeeper::unanswered(lease), verdict);
  set_routes(lease, nullptr);
  spool.close(lease.terms().segment);
}

bool Admission::should_leave(SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  const Duty& own = duty(terms.segment);
  if (own.sensors == terms.sensors) return false;
  if (own.sensors.empty() || !terms.binds()) return true;
  // The old lease serves on while it could not be drained soon.
  const Round too_far = terms.clock.round_at(sealer.present(now) + settings.max_ahead) + 1;
  return now.steady - own.heard_at < stall_time && lease.rows_from(too_far).empty();
}

// Each segment is sure of its share, so one that is stalled cannot crowd the others out.
bool Admission::is_full(const SpooledLease& lease) const {
  return spool.reading_count() >= settings.max_spooled_readings &&
         (lease.reading_count() + lease.waiting_reports()) * spool.leases().size() >=
             settings.max_spooled_readings;
}

// Senders wait for a segment that will soon take readings, or if there is none that makes progress.
Admission::Readiness Admission::assess(Instant now) {
  Readiness found;
  bool one_is_awaited = false;
  bool one_is_stalled = false;
  bool one_accepts = false;
  bool one_flows = false;
  for (const auto& [segment, duty] : duties_) {
    SpooledLease* lease = spool.find(segment);
    const bool is_bound =
        lease != nullptr && lease->terms().binds() && !lease->terms().leaving && !should_leave(*lease, now);
    const bool accepts = is_bound && !is_full(*lease);
    accepts_[segment] = accepts;
    if (duty.sensors.empty()) continue;
    const Micros silence = now.steady - duty.heard_at;
    const bool is_expected = duty.is_standby ? now.steady < takeover_until_ : silence < stall_time;
    found.all_are_bound &= is_bound;
    one_accepts |= accepts;
    one_flows |= accepts && silence < stall_time / 2;
    one_is_awaited |= !accepts && is_expected;
    one_is_stalled |= !accepts && !is_expected;
  }
  found.has_room = !one_is_awaited && (one_is_stalled ? one_flows : one_accepts);
  return found;
}

bool Admission::has_room(Instant now) {
  if (assess(now).has_room) return true;
  if (clock_) sealer.await_senders(now);
  return false;
}

bool Admission::can_admit(Instant now) {
  const Readiness found = assess(now);
  return clock_ && (found.has_room || found.all_are_bound);
}

Refusals Admission::admit(const Batch& batch, Instant now) {
  Refusals refusals;
  report.add_refusals(batch, clock_.value_or(RoundClock{.origin_unix = never}));
  if (!assess(now).has_room) {
    for (const auto& [segment, duty] : duties_) accepts_[segment] = !duty.sensors.empty();
  }

  const std::vector<GatewaySensor>& sensors = batch.table().sensors();
  const Micros horizon = sealer.present(now) + settings.max_ahead;
  const Micros overdue_before = sealer.overdue_before(now);
  Micros newest_overdue = 0;
  Micros oldest = never;
  auto next_end = batch.hold_ends.begin();
  const auto end_holds_before = [&](std::size_t offer) {
    for (; next_end != batch.hold_ends.end() && next_end->earlier_offers <= offer; ++next_end) {
      const SensorId sensor = sensors[next_end->sensor].id;
      SpooledLease* lease = spool.find(campus_->sensors[sensor].segment);
      if (clock_ && lease != nullptr) holds.end(*lease, sensor, *next_end, *clock_, horizon, now);
    }
  };
  for (const Batch::Offer& offer : batch.offers) {
    end_holds_before(&offer - batch.offers.data());
    const auto& [slot, value, time] = offer;
    GROVE_ASSERT(clock_.has_value());
    const SensorId sensor = sensors[slot].id;
    const Round round = clock_->round_at(time);
    std::optional<Verdict> refusal;
    if (time > horizon) refusal = Verdict::beyond_horizon;
    if (!refusal) refusal = time < clock_->origin_unix ? Verdict::late : accept(batch, offer, round, now);
    const bool has_own_time = time != batch.arrival();
    if (!refusal) {
      if (has_own_time) recent_.add({sensor, time, value.steps});
      oldest = std::min(oldest, time);
      if (time < overdue_before) newest_overdue = std::max(newest_overdue, time);
      continue;
    }
    const bool is_duplicate = *refusal == Verdict::duplicate;
    const bool is_retry = is_duplicate && has_own_time && recent_.contains({sensor, time, value.steps});
    const std::string cause = is_duplicate && !is_retry ? "an earlier reading stands in its round"
                                                        : batch.cause_of(offer, *refusal);
    report.add(time < clock_->origin_unix ? std::nullopt : std::optional(round), sensor, *refusal, cause);
    if (is_retry) continue;
    refusals.offers.push_back(&offer - batch.offers.data());
    if (refusals.count++ == 0)
      refusals.first = fmt::format("{}: {}{}{}", sensors[slot].name, to_string(*refusal),
                                   cause.empty() ? "" : ": ", cause);
  }
  end_holds_before(batch.offers.size());
  if (const std::optional<InputNote> note = recent_.take_note()) spool.add_note(*note);
  sealer.note_taken(newest_overdue, now);
  sealer.note_oldest_taken(oldest, now);
  report.flush();
  return refusals;
}

std::optional<Verdict> Admission::accept(const Batch& batch, const Batch::Offer& offer, Round round,
                                         Instant now) {
  const GatewaySensor& sensor = batch.table().sensors()[offer.sensor];
  const auto [lease, position] = routes_[sensor.id];
  if (lease == nullptr || !accepts_[lease->terms().segment]) [[unlikely]]
    return refusal_of_segment(sensor.id);
  // Only a lease from before the collector was set up anew has another clock, and it is about to end.
  if (lease->terms().clock.origin_unix != clock_->origin_unix) return Verdict::overloaded;
  if (sensor.hold > 0) {
    const HoldKeeper::Taken taken = holds.take(*lease, sensor, offer, batch, now);
    if (!taken.is_plain) return taken.refusal;
  }
  if (round < lease->terms().starts[position]) return Verdict::late;
  if (round < lease->progress().sealed_below)
    return lease->is_filled(round, position) ? Verdict::duplicate : Verdict::late;
  if (!spool.add(*lease, {round, position, offer.value.steps})) return Verdict::duplicate;
  return std::nullopt;
}

Verdict Admission::refusal_of_segment(SensorId sensor) const {
  if (campus_->sensors[sensor].retired()) return Verdict::unknown_sensor;
  return duties_.at(campus_->sensors[sensor].segment).is_standby ? Verdict::held : Verdict::overloaded;
}

}  // namespace grove::gateway
