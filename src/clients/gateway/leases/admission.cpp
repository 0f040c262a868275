#include "clients/gateway/leases/admission.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/assert.h"

namespace grove::gateway {

Admission::Admission(IntakeSettings given, SpoolDisk& disk, std::shared_ptr<const Campus> campus,
                     VerdictReport::Output output, Instant now)
    : settings(std::move(given)),
      spool(disk, *campus, settings.spool_slack_bytes),
      sealer(settings.lateness),
      report(settings.reported, std::move(output)),
      holds(spool, sealer, report, campus_, settings.max_spooled_readings) {
  serve(std::move(campus), {}, now);
  recent_.restore(spool.notes(RecentReadings::note_key));
  for (const auto& [segment, lease] : spool.leases()) {
    if (lease.terms().token_was_granted) sealer.await_senders(now);
    if (lease.terms().binds() || lease.terms().is_heir()) clock_ = lease.terms().clock;
    follow_lease(segment, now);
  }
  review(now);
}

void Admission::serve(std::shared_ptr<const Campus> campus, std::span<const SensorId> sensors, Instant now) {
  GROVE_ASSERT(std::ranges::is_sorted(sensors));
  campus_ = std::move(campus);
  report.set_campus(campus_);
  routes_.resize(campus_->sensors.size());
  accepts_.resize(campus_->segments.size());
  wanted_.assign(sensors.begin(), sensors.end());
  former_ids_ = former_ids(*campus_, wanted_);
  first_ids_.resize(campus_->sensors.size());
  std::iota(first_ids_.begin(), first_ids_.end(), SensorId{0});
  for (const auto& [sensor, former] : former_ids_) first_ids_[sensor] = std::min(first_ids_[sensor], former);
  for (const SensorId sensor : sensors) {
    SpooledLease* lease =
        campus_->sensors[sensor].hold == 0 ? spool.find(campus_->sensors[sensor].segment) : nullptr;
    if (clock_ && lease != nullptr) holds.drop(*lease, sensor, *clock_, now);
  }
  assign_duties(now);
  for (SegmentId segment = 0; segment < campus_->segments.size(); ++segment) {
    // Only a retired gateway's segment can be removed, and then there is no relay left to ask.
    SpooledLease* lease = spool.find(segment);
    if (lease != nullptr && campus_->segments[segment].relays.empty()) close(*lease, Verdict::expired, now);
  }
  review(now);
}

void Admission::assign_duties(Instant now) {
  moving_.clear();
  for (const auto& [sensor, former] : former_ids_) {
    if (campus_->sensors[former].segment != campus_->sensors[sensor].segment && is_still_leased(former))
      moving_[sensor] = former;
  }
  std::set<SegmentId> segments;
  for (auto& [segment, duty] : duties_) duty.clear();
  for (const SensorId sensor : wanted_) {
    segments.insert(campus_->sensors[sensor].segment);
    std::vector<SensorId>& duty = duties_[campus_->sensors[sensor].segment];
    if (!ownership.gives_up_leases() && !moving_.contains(sensor)) duty.push_back(sensor);
  }
  for (const auto& [segment, duty] : duties_) {
    Ownership::Title& title = ownership.title(segment, now.steady);
    if (!title.is_wanted && !title.is_held) title.heard_at = now.steady;
    title.is_wanted = segments.contains(segment);
  }
}

bool Admission::is_still_leased(SensorId former) const {
  const auto lease = spool.leases().find(campus_->sensors[former].segment);
  if (lease == spool.leases().end()) return false;
  const LeaseTerms& terms = lease->second.terms();
  return (terms.binds() || terms.is_heir()) && std::ranges::binary_search(terms.sensors, former);
}

void Admission::review(Instant now) {
  ownership.review(now.steady);
  const Phase phase = ownership.phase();
  // Readings wait at their senders meanwhile, and need their rounds.
  if (clock_ && phase != Phase::serving) sealer.await_senders(now);
  const Phase before = std::exchange(followed_phase_, phase);
  if (phase == before) return;
  if (phase == Phase::serving && std::exchange(served_term_, ownership.term()) != ownership.term())
    sealer.await_brokers_anew();
  if (ownership.gives_up_leases() || before == Phase::yielding) assign_duties(now);
}

void Admission::hand_over(Instant now) {
  ownership.leave();
  review(now);
}

std::vector<SegmentId> Admission::withdraw_requests() {
  std::vector<SegmentId> segments;
  for (const auto& [segment, lease] : spool.leases()) {
    if (!lease.terms().token_was_granted && !lease.terms().is_heir() && lease.load() == 0)
      segments.push_back(segment);
  }
  std::erase_if(wanted_, [&](SensorId id) {
    return std::ranges::binary_search(segments, campus_->sensors[id].segment);
  });
  for (const SegmentId segment : segments) {
    duties_.at(segment).clear();
    ownership.title(segment, 0).is_wanted = false;
  }
  return segments;
}

// Each segment is sure of its share, so one that is stalled cannot crowd the others out.
bool Admission::is_full(const SpooledLease& lease) const {
  const auto has_its_share = [&](std::size_t all, std::size_t own, std::size_t limit) {
    return all >= limit && own * spool.leases().size() >= limit;
  };
  return has_its_share(spool.reading_count(), lease.load(), settings.max_spooled_readings) ||
         has_its_share(spool.size_bytes(), lease.size_bytes(), settings.max_spooled_bytes);
}

// Senders wait for a full segment that will soon have room, or if there is none that makes progress.
bool Admission::assess(Instant now) {
  review(now);
  bool one_is_awaited = false;
  bool one_is_stalled = false;
  bool one_accepts = false;
  bool one_flows = false;
  for (const auto& [segment, title] : ownership.titles()) {
    const SpooledLease* lease = spool.find(segment);
    const bool takes = lease != nullptr && lease->terms().takes_readings();
    const bool accepts = takes && !is_full(*lease);
    accepts_[segment] = accepts;
    if (!title.is_wanted) continue;
    const bool is_expected = !title.is_silent(now.steady) && title.answer != Ownership::Answer::rival;
    one_accepts |= accepts;
    one_flows |= accepts && now.steady - title.heard_at < Ownership::stall_time / 2;
    one_is_awaited |= takes && !accepts && is_expected;
    one_is_stalled |= !accepts && !is_expected;
  }
  return ownership.phase() == Phase::serving && !one_is_awaited && (one_is_stalled ? one_flows : one_accepts);
}

bool Admission::has_room(Instant now) {
  if (assess(now)) return true;
  if (clock_) sealer.await_senders(now);
  return false;
}

bool Admission::can_admit(const Batch& batch, Instant now) {
  review(now);
  const auto waits = [&](const Batch::Offer& offer) {
    return is_awaited(batch.table().sensors()[offer.sensor].id, now);
  };
  if (ownership.phase() == Phase::serving && std::ranges::none_of(batch.offers, waits)) return true;
  if (clock_) sealer.await_senders(now);
  return false;
}

bool Admission::is_awaited(SensorId sensor, Instant now) const {
  const SpooledLease* lease = routes_[sensor].lease;
  if (lease != nullptr && lease->terms().takes_readings()) [[likely]]
    return false;
  if (campus_->sensors[sensor].retired()) return false;
  const auto moving = moving_.find(sensor);
  const Ownership::Title& title =
      ownership.titles().at(campus_->sensors[moving == moving_.end() ? sensor : moving->second].segment);
  return !title.is_silent(now.steady) && title.answer != Ownership::Answer::rival;
}

Refusals Admission::admit(const Batch& batch, Instant now) {
  Refusals refusals;
  report.add_refusals(batch, clock_.value_or(RoundClock{.origin_unix = never}));
  if (!assess(now)) accepts_.assign(accepts_.size(), true);

  const std::vector<GatewaySensor>& sensors = batch.table().sensors();
  const Micros horizon = sealer.present(now) + settings.max_ahead;
  const Micros overdue_before = sealer.overdue_before(now);
  Micros newest_overdue = 0;
  Micros oldest = never;
  auto next_end = batch.hold_ends.begin();
  const auto end_holds_before = [&](std::size_t offer) {
    for (; next_end != batch.hold_ends.end() && next_end->earlier_offers <= offer; ++next_end)
      end_hold(batch, *next_end, now);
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
      if (has_own_time) recent_.add({first_ids_[sensor], time, value.steps});
      oldest = std::min(oldest, time);
      if (time < overdue_before) newest_overdue = std::max(newest_overdue, time);
      continue;
    }
    // A sensor that has moved starts after all that it may have reported under its former id.
    const bool may_be_retry =
        *refusal == Verdict::duplicate || (*refusal == Verdict::late && first_ids_[sensor] != sensor);
    const bool is_retry =
        may_be_retry && has_own_time && recent_.contains({first_ids_[sensor], time, value.steps});
    if (is_retry) refusal = Verdict::duplicate;
    const bool is_duplicate = *refusal == Verdict::duplicate;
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
  if (clock_) spool.place_all(clock_->round_at(sealer.ended_before(now)));
  if (const std::optional<InputNote> note = recent_.take_note()) spool.add_note(*note);
  sealer.note_taken(newest_overdue, now);
  sealer.note_oldest_taken(oldest, now);
  report.flush();
  return refusals;
}

std::optional<Verdict> Admission::accept(const Batch& batch, const Batch::Offer& offer, Round round,
                                         Instant now) {
  const SensorId sensor = batch.table().sensors()[offer.sensor].id;
  const Route route = routes_[sensor];
  if (route.lease == nullptr || !route.lease->terms().takes_readings() ||
      !accepts_[route.lease->terms().segment]) [[unlikely]]
    return refusal_of_segment(sensor);
  // Only a lease from before the collector was set up anew has another clock, and it is about to end.
  if (route.lease->terms().clock.origin_unix != clock_->origin_unix) return Verdict::overloaded;
  return route.lease->terms().defers() ? defer(route, batch, offer, round)
                                       : store(route, batch, offer, round, now);
}

std::optional<Verdict> Admission::store(Route route, const Batch& batch, const Batch::Offer& offer,
                                        Round round, Instant now) {
  const GatewaySensor& sensor = batch.table().sensors()[offer.sensor];
  const auto [lease, position] = route;
  if (HoldKeeper::takes(*lease, sensor, round)) {
    const HoldKeeper::Taken taken = holds.take(*lease, sensor, offer, now);
    if (!taken.is_plain) return taken.refusal;
  }
  if (round < lease->terms().starts[position]) return Verdict::late;
  if (round < lease->progress().sealed_below)
    return lease->is_filled(round, position) ? Verdict::duplicate : Verdict::late;
  if (!spool.add(*lease, {round, position, offer.value.steps})) return Verdict::duplicate;
  return std::nullopt;
}

// It refuses all that store() would when the heir binds.
std::optional<Verdict> Admission::defer(Route route, const Batch& batch, const Batch::Offer& offer,
                                        Round round) {
  const GatewaySensor& sensor = batch.table().sensors()[offer.sensor];
  SpooledLease& lease = *route.lease;
  if (campus_->sensors[sensor.id].retired()) return Verdict::unknown_sensor;
  const Round open_from = lease.open_from(route.position);
  if (sensor.hold == 0 || clock_->round_at(offer.unix_time + sensor.hold - 1) < open_from) {
    if (lease.is_filled(round, route.position) || lease.has_deferred(round, sensor.id))
      return Verdict::duplicate;
    if (round < open_from) return Verdict::late;
  }
  spool.defer(lease, {sensor.id, round, offer.unix_time, batch.arrival(), offer.value.steps});
  return std::nullopt;
}

void Admission::end_hold(const Batch& batch, const Batch::HoldEnd& end, Instant now) {
  const SensorId sensor = batch.table().sensors()[end.sensor].id;
  SpooledLease* lease = spool.find(campus_->sensors[sensor].segment);
  if (!clock_ || lease == nullptr) return;
  if (lease->terms().defers() || !lease->deferred().empty() || !lease->terms().lineage.holds.empty())
    return spool.defer(
        *lease, {sensor, 0, end.unix_time, batch.arrival(), static_cast<std::uint64_t>(end.kind), true});
  holds.end(*lease, sensor, end, *clock_, sealer.present(now) + settings.max_ahead, now);
}

Verdict Admission::refusal_of_segment(SensorId sensor) const {
  if (campus_->sensors[sensor].retired()) return Verdict::unknown_sensor;
  return ownership.titles().at(campus_->sensors[sensor].segment).answer == Ownership::Answer::rival
             ? Verdict::held
             : Verdict::overloaded;
}

}  // namespace grove::gateway
