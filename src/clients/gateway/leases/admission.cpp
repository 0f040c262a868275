#include "clients/gateway/leases/admission.h"

#include <fmt/format.h>

#include <numeric>
#include <ranges>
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
  ways_.restore(spool.notes(HoldWays::note_key));
  serve(std::move(campus), {}, now);
  recent_.restore(spool.notes(RecentReadings::note_key));
  Micros served_at = 0;
  for (const auto& [segment, lease] : spool.leases()) {
    if (lease.terms().binds()) served_at = std::max(served_at, last_service(lease));
    if (lease.terms().token_was_granted) sealer.await_senders(now);
    if (lease.terms().binds() || lease.terms().is_heir()) clock_ = lease.terms().clock;
    follow_lease(segment, now);
  }
  if (served_at != 0) sealer.resume(served_at, now);
  ownership.set_leaving(spool.services().leaving);
  review(now);
}

void Admission::serve(std::shared_ptr<const Campus> campus, std::span<const SensorId> sensors, Instant now) {
  GROVE_ASSERT(std::ranges::is_sorted(sensors));
  campus_ = std::move(campus);
  report.set_campus(campus_);
  std::exchange(routes_, campus_->sensors.alike<Route>()).for_each([&](SensorId id, const Route& route) {
    if (routes_.stores(id)) routes_[id] = route;
  });
  accepts_.resize(campus_->segments.size());
  wanted_.assign(sensors.begin(), sensors.end());
  has_withdrawn_ = false;
  former_ids_ = former_ids(*campus_, wanted_);
  namesakes_.emplace(*campus_);
  first_ids_ = campus_->sensors.alike<SensorId>();
  campus_->sensors.for_each([&](SensorId id, const Sensor&) { first_ids_[id] = id; });
  proof_ids_ = first_ids_;
  for (const auto& [sensor, former] : former_ids_) first_ids_[sensor] = std::min(first_ids_[sensor], former);
  former_scales_.clear();
  for (const FormerId& ids : former_ids_) {
    const auto is_alike = [&](SensorId other) { return counts_alike(ids.former, other); };
    if (is_alike(ids.sensor)) {
      proof_ids_[ids.sensor] = std::min(proof_ids_[ids.sensor], ids.former);
    } else if (std::ranges::none_of(former_scales_[ids.sensor], is_alike)) {
      former_scales_[ids.sensor].push_back(ids.former);
    }
  }
  for (const auto& [segment, lease] : spool.leases()) drop_removed_holds(*spool.find(segment), now);
  assign_duties(now);
  for (SegmentId segment = 0; segment < campus_->segments.size(); ++segment) {
    // Only a retired gateway's segment can be removed, and then there is no relay left to ask.
    SpooledLease* lease = spool.find(segment);
    if (lease != nullptr && campus_->segments[segment].relays.empty()) close(*lease, Verdict::expired, now);
  }
  review(now);
  review_parked(now);
}

void Admission::drop_removed_holds(SpooledLease& lease, Instant now) {
  for (const SensorId sensor : lease.terms().sensors) {
    const Sensor& own = campus_->sensors[sensor];
    const bool is_over = own.retired() ? removed_in(sensor, *campus_, *namesakes_) != 0
                                       : own.hold == 0 && std::ranges::binary_search(wanted_, sensor);
    if (clock_ && is_over) holds.drop(lease, sensor, *clock_, now);
  }
  if (clock_ && lease.terms().binds()) end_holds_that_leave_their_brokers(lease);
}

// The next gateway reads another queue, and may miss what ends such a value. It does not know its will
// either.
void Admission::end_holds_that_leave_their_brokers(SpooledLease& lease) {
  if (has_withdrawn_) return;
  std::map<std::string, SensorId> leaving;
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    if (timeline.next_repeat() != no_round && !std::ranges::binary_search(wanted_, sensor))
      leaving.emplace(campus_->sensors[sensor].name, sensor);
  }
  if (leaving.empty()) return;
  for (const FormerId& ids : former_ids_) leaving.erase(campus_->sensors[ids.former].name);
  for (const auto& [key, notes] : spool.all_notes()) {
    if (leaving.empty() || !key.starts_with(wills_key_prefix)) continue;
    for (const auto& source : read_sources(notes, *campus_)) {
      const auto found = leaving.extract(source.first);
      if (!found || ways_.way_of(source.first) == "") continue;
      const Round end = lease.holds().values().at(found.mapped()).repeats().end();
      SpooledHolds(spool, lease)
          .end(found.mapped(), {.kind = HoldTimeline::End::Kind::unstamped, .earliest = end});
    }
  }
}

std::optional<Batch::Offer> Admission::present_value(SensorId sensor) const {
  if (!has_lease(sensor) || spool.parked().by_sensor().contains(sensor)) return std::nullopt;
  const SpooledLease& lease = *routes_[sensor].lease;
  const auto held = lease.holds().values().find(sensor);
  if (lease.terms().defers() || !lease.deferred().empty() || held == lease.holds().values().end() ||
      !held->second.is_live())
    return std::nullopt;
  const auto [at, steps] = held->second.present();
  return Batch::Offer{.value = {steps}, .unix_time = lease.terms().clock.start_of(at.round) + at.offset};
}

void Admission::note_way(const Batch& batch, const Batch::Offer& offer, SensorId sensor) {
  const std::optional<Batch::Offer> present = present_value(sensor);
  if (present && present->unix_time == offer.unix_time && present->value.steps == offer.value.steps)
    ways_.note_present(batch.table().sensors()[offer.sensor].name, batch.session);
}

bool Admission::has_come_another_way(const Batch& batch, Slot sensor) const {
  const std::optional<std::string_view> way = ways_.way_of(batch.table().sensors()[sensor].name);
  return way && way != batch.session && (way->empty() || std::ranges::count(settings.sessions, *way) > 0);
}

void Admission::assign_duties(Instant now) {
  calm_terms_.reset();
  moving_.clear();
  for (const auto& [sensor, former] : former_ids_) {
    if (campus_->sensors[former].segment == campus_->sensors[sensor].segment) continue;
    if (is_still_leased(former)) {
      moving_[sensor] = former;
    } else if (must_let_go_before(sensor)) {
      moving_.try_emplace(sensor, sensor);
    }
  }
  std::set<SensorId> blocked;
  for (const auto& [sensor, former] : former_ids_) {
    if (!moving_.contains(sensor) && may_be_blocked(sensor, former)) blocked.insert(sensor);
  }
  std::set<SegmentId> segments;
  for (auto& [segment, duty] : duties_) duty.clear();
  for (const SensorId sensor : wanted_) {
    segments.insert(campus_->sensors[sensor].segment);
    std::vector<SensorId>& duty = duties_[campus_->sensors[sensor].segment];
    if (!ownership.gives_up_leases() && !moving_.contains(sensor)) duty.push_back(sensor);
  }
  awaiting_moves_.clear();
  left_to_senders_.clear();
  for (auto& [segment, duty] : duties_) {
    leave_to_senders(segment, duty);
    // With no others, the request itself may as well wait.
    const auto is_blocked = [&](SensorId sensor) { return blocked.contains(sensor); };
    if (!std::ranges::all_of(duty, is_blocked) && std::ranges::any_of(duty, is_blocked)) {
      for (const SensorId sensor : duty | std::views::filter(is_blocked)) moving_[sensor] = sensor;
      std::erase_if(duty, is_blocked);
      awaiting_moves_.insert(segment);
      blocked_moves_.try_emplace(segment);
    }
    Ownership::Title& title = ownership.title(segment, now.steady);
    if (!title.is_wanted && !title.is_held) title.heard_at = now.steady;
    title.is_wanted = segments.contains(segment);
  }
}

// A gateway that has a lease in the segment keeps it. One that has none stands by, as for any rival.
void Admission::leave_to_senders(SegmentId segment, std::vector<SensorId>& duty) {
  const auto heard = blocked_moves_.find(segment);
  if (heard == blocked_moves_.end()) return;
  std::erase_if(duty, [&](SensorId sensor) {
    if (!heard->second.senders_sensors.contains(sensor) || leased_beside(sensor).empty() ||
        is_still_leased(sensor))
      return false;
    left_to_senders_.insert(sensor);
    awaiting_moves_.insert(segment);
    return true;
  });
}

std::span<const SensorId> Admission::leased_beside(SensorId sensor) const {
  const auto lease = spool.leases().find(campus_->sensors[sensor].segment);
  if (lease == spool.leases().end()) return {};
  const LeaseTerms& terms = lease->second.terms();
  return terms.binds() || terms.is_heir() ? terms.sensors : std::span<const SensorId>();
}

bool Admission::is_still_leased(SensorId former) const {
  return std::ranges::binary_search(leased_beside(former), former);
}

// A first request finds that out by asking, whereas an heir's cannot be changed.
bool Admission::may_be_blocked(SensorId moved, SensorId former) const {
  const Sensor& sensor = campus_->sensors[moved];
  if (campus_->sensors[former].segment == sensor.segment || !leased_beside(former).empty() ||
      is_still_leased(moved))
    return false;
  const auto heard = blocked_moves_.find(sensor.segment);
  const bool was_told = heard != blocked_moves_.end() && heard->second.campus_version >= sensor.added_in;
  if (was_told && heard->second.sensors.contains(moved)) return true;
  // A newer campus may have another id for it.
  const bool is_free = was_told && heard->second.campus_version <= campus_->version;
  return !is_free && !leased_beside(moved).empty();
}

void Admission::hear_of_moves(SegmentId segment, const ClaimAnswer& answer, Instant now) {
  BlockedMoves& known = blocked_moves_[segment];
  const BlockedMoves news{answer.blocked, answer.campus_version,
                          known.sensors == answer.blocked ? known.since : now.steady,
                          answer.remarks ? answer.remarks->senders_sensors : SensorSet()};
  const bool has_news_of_senders = known.senders_sensors != news.senders_sensors;
  if (std::exchange(known, news) != news && (has_news_of_senders || !former_ids_.empty())) assign_duties(now);
  if (has_news_of_senders) review_parked(now);
}

const BlockedMoves* Admission::awaited_moves(SegmentId segment) const {
  return awaiting_moves_.contains(segment) ? &blocked_moves_.at(segment) : nullptr;
}

// An heir that asks for a moved sensor waits for that sensor's old lease, whose heir may be waiting for one
// of ours. In any such ring the gateway with the newest campus sees that, and lets go first.
bool Admission::must_let_go_before(SensorId moved) const {
  return !is_still_leased(moved) && any_retired(leased_beside(moved));
}

bool Admission::any_retired(std::span<const SensorId> sensors) const {
  return std::ranges::any_of(sensors, [&](SensorId id) { return campus_->sensors[id].retired(); });
}

void Admission::review(Instant now) {
  ownership.review(now.steady);
  const Phase phase = ownership.phase();
  // Readings wait at their senders meanwhile, and need their rounds.
  if (clock_ && phase != Phase::serving) sealer.await_senders(now);
  const bool lacked_leases = std::exchange(lacks_leases_, !moving_.empty() || ownership.lacks_segments());
  if (lacked_leases && !lacks_leases_) review_parked(now);
  if (!lacks_leases_ && std::exchange(oldest_left_with_sender_, no_round) != no_round)
    sealer.await_senders(now);
  const Phase before = std::exchange(followed_phase_, phase);
  if (phase == before) return;
  if (phase == Phase::serving) estate_.note_serving();
  if (phase == Phase::serving && std::exchange(served_term_, ownership.term()) != ownership.term())
    sealer.await_brokers_anew();
  if (ownership.gives_up_leases() || before == Phase::yielding) assign_duties(now);
}

bool Admission::hear_witness(const std::set<std::pair<SegmentId, std::uint64_t>>& standing, Instant now) {
  std::set<SegmentId> ended;
  for (const auto& [segment, lease] : spool.leases()) {
    const Ownership::Title& title = ownership.titles().at(segment);
    // One from a backup has no number. It keeps the rounds open for whoever was serving at the restore.
    const bool stands = standing.contains({segment, lease.terms().lineage.pedigree.incarnation()}) ||
                        (ownership.is_sure() && standing.contains({segment, 0}));
    if (title.is_held && !stands) ended.insert(segment);
  }
  const bool is_news = !std::ranges::all_of(ended, [&](SegmentId id) { return ownership.is_disowned(id); });
  ownership.hear_witness(ended, now.steady, sealer.agrees_with_witness(now));
  review(now);
  return is_news;
}

void Admission::hand_over(Instant now) {
  ownership.leave();
  review(now);
}

std::vector<SegmentId> Admission::withdraw_requests() {
  calm_terms_.reset();
  // A grant may be on its way, and must then be passed on with all that it brings.
  if (!ownership.holds_any()) ownership.leave();
  std::vector<SegmentId> segments;
  for (const auto& [segment, lease] : spool.leases()) {
    if (!lease.terms().token_was_granted && !lease.terms().goes_on() && lease.load() == 0 &&
        spool.parked().empty())
      segments.push_back(segment);
  }
  has_withdrawn_ = true;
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
bool Admission::has_its_share(std::size_t readings, std::size_t bytes) const {
  const auto is_over = [&](std::size_t all, std::size_t own, std::size_t limit) {
    return all >= limit && own * spool.leases().size() >= limit;
  };
  return is_over(spool.reading_count(), readings, settings.max_spooled_readings) ||
         is_over(spool.size_bytes(), bytes, settings.max_spooled_bytes);
}

bool Admission::has_no_room_for(SensorId sensor) const {
  return has_lease(sensor) ? is_full(*routes_[sensor].lease)
                           : has_its_share(spool.parked().size(), spool.parked_bytes());
}

// Every lease took readings when they were last assessed, and nothing has happened that could change that.
bool Admission::is_calm() const {
  return calm_terms_ == spool.terms_version() && followed_phase_ == Phase::serving &&
         ownership.phase() == Phase::serving && spool.reading_count() < settings.max_spooled_readings &&
         spool.size_bytes() < settings.max_spooled_bytes;
}

// Senders wait for a full segment that will soon have room, or if there is none that makes progress.
bool Admission::assess(Instant now) {
  if (is_calm()) return true;
  review(now);
  bool all_accept = true;
  bool one_is_awaited = false;
  bool one_is_stalled = false;
  bool one_accepts = false;
  bool one_flows = false;
  for (const auto& [segment, title] : ownership.titles()) {
    const SpooledLease* lease = spool.find(segment);
    const bool takes = lease != nullptr && lease->terms().takes_readings();
    const bool accepts = takes && !is_full(*lease);
    accepts_[segment] = accepts;
    all_accept &= accepts || (!title.is_wanted && lease == nullptr);
    if (!title.is_wanted) continue;
    const bool is_expected = !title.is_silent(now.steady) && title.answer != Ownership::Answer::rival;
    one_accepts |= accepts;
    one_flows |= accepts && now.steady - title.heard_at < Ownership::stall_time / 2;
    one_is_awaited |= takes && !accepts && is_expected;
    one_is_stalled |= !accepts && !is_expected;
  }
  calm_terms_ = all_accept && one_accepts ? std::optional(spool.terms_version()) : std::nullopt;
  return ownership.phase() == Phase::serving && !one_is_awaited && (one_is_stalled ? one_flows : one_accepts);
}

bool Admission::has_room(Instant now, Sender sender) {
  if (overfilled_by_broker_ && !has_no_room_for(*overfilled_by_broker_)) overfilled_by_broker_.reset();
  if (assess(now) && !(sender == Sender::broker && overfilled_by_broker_)) return true;
  if (clock_) sealer.await_senders(now);
  return false;
}

bool Admission::can_admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs) {
  if (!is_calm()) review(now);
  const auto waits = [&](const auto& offer) { return is_awaited(batch.table().id_of(offer.sensor), now); };
  if (ownership.phase() == Phase::serving &&
      (runs.empty() ? std::ranges::none_of(batch.offers, waits) : std::ranges::none_of(runs, waits)))
    return true;
  if (clock_) sealer.await_senders(now);
  return false;
}

bool Admission::is_awaited(SensorId sensor, Instant now) const {
  if (has_lease(sensor)) [[likely]]
    return false;
  if (campus_->sensors[sensor].retired() || left_to_senders_.contains(sensor)) return false;
  if (const BlockedMoves* const moves = awaited_moves(campus_->sensors[sensor].segment);
      moves != nullptr && moves->sensors.contains(sensor))
    return now.steady - moves->since < Ownership::stall_time;
  const auto moving = moving_.find(sensor);
  const Ownership::Title& title =
      ownership.titles().at(campus_->sensors[moving == moving_.end() ? sensor : moving->second].segment);
  return !title.is_silent(now.steady) && title.answer != Ownership::Answer::rival;
}

Refusals Admission::admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs,
                          Sender sender) {
  GROVE_ASSERT(clock_ || batch.offers.empty());
  report.add_refusals(batch, clock_.value_or(RoundClock{.origin_unix = never}));
  batch_times_.clear();
  const bool takes_all = !assess(now) || sender == Sender::broker;
  if (takes_all && !is_calm()) accepts_.assign(accepts_.size(), true);

  const Micros horizon = this->horizon(now);
  const Micros overdue_before = sealer.overdue_before(now);
  Micros newest_overdue = 0;
  Micros oldest = never;
  Micros newest_stamp = 0;
  const auto note_accepted = [&](SensorId proof_id, Micros time, std::uint64_t steps, bool is_sure) {
    if (time != batch.arrival()) {
      if (is_sure) recent_.add(RecentReadings::digest_of(proof_id, time, steps));
      newest_stamp = std::max(newest_stamp, time);
    }
    oldest = std::min(oldest, time);
    if (time >= overdue_before) return;
    newest_overdue = std::max(newest_overdue, time);
    sealer.note_overdue(proof_id, time, now);
  };
  // The offers that are judged one at a time.
  std::vector<std::uint32_t> places(runs.empty() ? batch.offers.size() : 0);
  std::iota(places.begin(), places.end(), 0);
  for (const SensorRuns::Run& run : runs) {
    const std::size_t count = store_run(batch.table(), run, horizon);
    const SensorId proof_id = proof_ids_[batch.table().id_of(run.sensor)];
    for (std::size_t index = 0; index < count; ++index)
      note_accepted(proof_id, run.times[index], run.steps[index], true);
    std::ranges::copy(run.places.subspan(count), std::back_inserter(places));
  }
  if (!runs.empty()) std::ranges::sort(places);

  std::vector<Rejection> rejections;
  std::vector<std::uint64_t> possible_retries;
  std::vector<std::size_t> undecided;
  auto next_end = batch.hold_ends.begin();
  const auto end_holds_before = [&](std::size_t offer) {
    for (; next_end != batch.hold_ends.end() && next_end->earlier_offers <= offer; ++next_end)
      end_hold(batch, *next_end, now);
  };
  for (const std::uint32_t place : places) {
    end_holds_before(place);
    const Batch::Offer& offer = batch.offers[place];
    const auto& [slot, value, time] = offer;
    const SensorId sensor = batch.table().id_of(slot);
    const std::optional<SensorId> successor = successor_of(sensor);
    const SensorId id = successor ? *successor : present_id(sensor);
    const bool has_way = batch.table().is_held(slot) && !settings.sessions.empty();
    if (has_way) ways_.note_offer(batch.table().sensors()[slot].name, batch.session);
    // A bridge's copy comes at once. A later equal value is a device's that has failed over.
    const std::optional<Batch::Offer> before =
        has_way && sender == Sender::broker ? present_value(id) : std::nullopt;
    const bool may_be_bridged = before && before->value.steps == value.steps &&
                                batch.arrival() - before->unix_time < HoldWays::bridge_time;
    if (successor && time < clock_->origin_unix) [[unlikely]] {
      rejections.push_back({&offer, Verdict::late});
      continue;
    }
    if (time <= horizon && time >= clock_->origin_unix &&
        (successor || (!has_lease(id) && will_be_leased(id) && (takes_all || !has_no_room_for(id)))))
        [[unlikely]] {
      const ParsedValue kept = successor ? converted(value.steps, sensor, id) : value;
      if (!kept.refusal) spool.park({id, clock_->round_at(time), time, batch.arrival(), kept.steps});
      has_parked_for_successor_ |= successor.has_value();
      rejections.push_back({&offer, kept.refusal.value_or(Verdict::duplicate), false,
                            kept.refusal ? "" : "it has no lease yet"});
      continue;
    }
    const bool is_in_doubt = batch.can_be_resent && batch.table().is_held(slot) && has_lease(id) &&
                             time <= horizon && lacks_own_round(routes_[id], clock_->round_at(time), now);
    const std::optional<Verdict> refusal =
        time > horizon ? Verdict::beyond_horizon : accept(id, batch, offer, now);
    if (has_way && !may_be_bridged && (!refusal || before)) note_way(batch, offer, id);
    if (!refusal) {
      note_accepted(proof_ids_[sensor], time, value.steps, !is_in_doubt);
      if (is_in_doubt) {
        rejections.push_back(
            {&offer, Verdict::duplicate, time != batch.arrival(), "its own round is closed"});
        if (time != batch.arrival()) possible_retries.push_back(digest_as_retry(sensor, time, value.steps));
      }
      // It counts only if no newer value comes for the first open round.
      if (sender == Sender::broker && batch.table().is_held(slot) &&
          clock_->round_at(time) < routes_[id].lease->open_from(routes_[id].position))
        undecided.push_back(place);
      continue;
    }
    if (*refusal == Verdict::overloaded) end_hold_by_refused(batch, offer, now);
    if (*refusal == Verdict::beyond_horizon && batch.table().is_held(slot) &&
        batch.has_no_offer_from(slot, place + 1))
      end_hold(batch, {slot, batch.arrival(), 0, Batch::HoldEnd::Kind::unstamped, batch.arrival()}, now);
    const bool may_be_retry =
        time != batch.arrival() && (*refusal == Verdict::duplicate || *refusal == Verdict::late);
    rejections.push_back({&offer, *refusal, may_be_retry});
    if (may_be_retry) possible_retries.push_back(digest_as_retry(sensor, time, value.steps));
  }
  end_holds_before(batch.offers.size());
  if (const std::optional<InputNote> note = ways_.take_note()) spool.add_note(*note);
  if (sender == Sender::broker && batch.table().served().campus_version != campus_->version) {
    for (const auto& [segment, lease] : spool.leases()) {
      if (lease.terms().binds()) end_holds_that_leave_their_brokers(*spool.find(segment));
    }
  }
  if (std::exchange(has_parked_for_successor_, false)) review_parked(now);
  for (std::size_t index = 0; sender == Sender::broker && !is_calm() && index < batch.offers.size();
       ++index) {
    const SensorId id = present_id(batch.table().id_of(batch.offers[index].sensor));
    if (has_no_room_for(id)) overfilled_by_broker_ = id;
  }
  Refusals refusals = refuse(batch, rejections, recent_.prove(possible_retries));
  std::ranges::copy(undecided, std::back_inserter(refusals.undecided));
  if (clock_) spool.place_all(clock_->round_at(sealer.ended_before(now)));
  if (const std::optional<InputNote> note = recent_.end_batch(now.steady)) spool.add_note(*note);
  sealer.note_taken(newest_overdue, now);
  sealer.note_oldest_taken(oldest, now);
  sealer.note_newest_stamp(newest_stamp, now);
  report.flush();
  return refusals;
}

// Stores the run's first readings, as far as nothing speaks against them, and returns how many those are.
std::size_t Admission::store_run(const SensorTable& table, const SensorRuns::Run& run, Micros horizon) {
  const SensorId sensor = table.id_of(run.sensor);
  if (table.is_held(run.sensor) || refusal_of_route(sensor)) return 0;
  const auto [lease, position] = routes_[sensor];
  if (lease->terms().defers()) return 0;
  const RoundClock clock = lease->terms().clock;
  std::size_t count = 0;
  for (std::size_t end = 0; count < run.times.size() && run.times[count] >= clock.origin_unix; count = end) {
    const Round first = clock.round_at(run.times[count]);
    for (Micros start = clock.start_of(first);
         end < run.times.size() && run.times[end] <= horizon && run.times[end] >= start &&
         run.times[end] - start < clock.period;
         start += clock.period)
      ++end;
    if (end == count || first < lease->open_from(position) ||
        HoldKeeper::still_holds(*lease, sensor, first) ||
        !spool.add_run(*lease, position, first, run.steps.subspan(count, end - count)))
      break;
  }
  return count;
}

// `proofs` has one for each that may be a retry.
Refusals Admission::refuse(const Batch& batch, std::span<const Rejection> rejections,
                           const std::vector<bool>& proofs) {
  Refusals refusals;
  auto proof = proofs.begin();
  for (const auto& [offer, verdict, may_be_retry, doubt] : rejections) {
    const GatewaySensor& sensor = batch.table().sensors()[offer->sensor];
    const bool is_retry = may_be_retry && *proof++;
    if (!doubt.empty()) {
      if (is_retry) continue;
      refusals.offers.push_back(offer - batch.offers.data());
      refusals.undecided.push_back(refusals.offers.back());
      ++refusals.parked_count;
      if (refusals.count++ == 0)
        refusals.first = fmt::format("{}: {}, so it is kept and gets its verdict later", sensor.name, doubt);
      continue;
    }
    std::optional<Round> round;
    if (clock_ && offer->unix_time >= clock_->origin_unix) round = clock_->round_at(offer->unix_time);
    if (is_retry) {
      report.add(round, sensor.id, Verdict::duplicate);
      continue;
    }
    const std::string cause = verdict == Verdict::duplicate ? "an earlier reading stands in its round"
                                                            : batch.cause_of(*offer, verdict);
    report.add(round, sensor.id, verdict, cause);
    refusals.offers.push_back(offer - batch.offers.data());
    if (refusals.count++ == 0)
      refusals.first =
          fmt::format("{}: {}{}{}", sensor.name, to_string(verdict), cause.empty() ? "" : ": ", cause);
  }
  return refusals;
}

std::optional<Verdict> Admission::refusal_of_route(SensorId sensor) const {
  const SpooledLease* const lease = routes_[sensor].lease;
  if (!has_lease(sensor) || !accepts_[lease->terms().segment]) [[unlikely]]
    return refusal_of_segment(sensor);
  if (lease->is_superseded(routes_[sensor].position)) return Verdict::unknown_sensor;
  // Only a lease from before the collector was set up anew has another clock, and it is about to end.
  if (!clock_ || lease->terms().clock.origin_unix != clock_->origin_unix) return Verdict::overloaded;
  return std::nullopt;
}

std::optional<Verdict> Admission::accept(SensorId sensor, const Batch& batch, const Batch::Offer& offer,
                                         Instant now) {
  if (!clock_ || offer.unix_time < clock_->origin_unix) return Verdict::late;
  if (const std::optional<Verdict> refusal = refusal_of_route(sensor)) return refusal;
  const Route route = routes_[sensor];
  const Round round = clock_->round_at(offer.unix_time);
  if (!route.lease->terms().defers()) return store(route, batch, offer, round, now);
  // The replay makes none of these checks, since the sender has had its answer by then.
  if (batch.table().is_held(offer.sensor) && !campus_->sensors[sensor].retired()) {
    if (has_standing_repeat(route, round, now)) {
      end_hold_by_refused(batch, offer, now);
      return Verdict::late;
    }
    if (is_overtaken(route, batch, offer, round)) return Verdict::late;
  }
  return defer(route, batch, offer, round);
}

// Whether a timely round may hold a repeat that cannot be amended, after an edit, a handover or a restore.
bool Admission::has_standing_repeat(Route route, Round round, Instant now) {
  const auto [lease, position] = route;
  if (round < lease->terms().clock.round_at(sealer.overdue_before(now))) return false;
  const auto timeline = lease->holds().values().find(lease->terms().sensors[position]);
  const bool is_closed = timeline != lease->holds().values().end() &&
                         timeline->second.open_from() > std::max(round, lease->open_from(position));
  const bool is_before_start =
      round < (lease->terms().binds() ? lease->terms().starts[position] : lease->open_from(position));
  return is_closed ? is_before_start || lease->is_filled(round, position)
                   : is_before_start && lease->is_filled(round, position);
}

// Such a value counts only in later rounds, which a newer one may take. A timely one that follows another
// value of its round is not meant: of those only one can stand, whenever they come.
bool Admission::lacks_own_round(Route route, Round round, Instant now) const {
  const auto [lease, position] = route;
  const LeaseTerms& terms = lease->terms();
  const bool is_overdue = round < terms.clock.round_at(sealer.overdue_before(now));
  if (round < lease->open_from(position))
    return is_overdue || (terms.binds() && round < terms.starts[position]) ||
           !lease->is_filled(round, position);
  const auto held = lease->holds().values().find(terms.sensors[position]);
  if (held != lease->holds().values().end()) {
    if (held->second.repeats().at(round)) return false;
    if (round < held->second.open_from()) return lease->is_filled(round, position);
  }
  return lease->any_taken({round, round + 1}, position);
}

// A value whose own round is closed stands for the open ones, unless a newer one of its batch takes those.
bool Admission::is_overtaken(Route route, const Batch& batch, const Batch::Offer& offer, Round round) {
  const auto [lease, position] = route;
  const Holds& held = lease->holds().values();
  const auto timeline = held.find(lease->terms().sensors[position]);
  const Round open_from =
      std::max(lease->open_from(position), timeline == held.end() ? 0 : timeline->second.open_from());
  if (round >= open_from || batch.offers.empty()) return false;
  if (batch_times_.empty()) {
    for (const Batch::Offer& each : batch.offers) batch_times_.emplace(each.sensor, each.unix_time);
  }
  const auto next = batch_times_.upper_bound({offer.sensor, offer.unix_time});
  return next != batch_times_.end() && next->first == offer.sensor &&
         lease->terms().clock.round_at(next->second) <= open_from;
}

std::optional<Verdict> Admission::store(Route route, const Batch& batch, const Batch::Offer& offer,
                                        Round round, Instant now) {
  const SensorTable& table = batch.table();
  const auto [lease, position] = route;
  const SensorId sensor = lease->terms().sensors[position];
  if ((table.is_held(offer.sensor) || HoldKeeper::still_holds(*lease, sensor, round)) &&
      !is_outdated(route, offer, round, now)) {
    // The next request could take the open rounds from it. It still shows that the value before it is over.
    // One that is replayed has had its answer.
    if (!batch.offers.empty() && has_standing_repeat(route, round, now)) {
      if (const auto kind =
              HoldKeeper::end_by_refused(*lease, sensor, lease->terms().clock, offer.unix_time)) {
        holds.end(*lease, sensor, {offer.sensor, offer.unix_time, 0, *kind, batch.arrival()},
                  lease->terms().clock, horizon(now), now);
      }
      return Verdict::late;
    }
    if (is_overtaken(route, batch, offer, round)) return Verdict::late;
    const HoldKeeper::Taken taken =
        holds.take(*lease, sensor, table.sensors()[offer.sensor].hold, offer, now);
    if (!taken.is_plain) return taken.refusal;
  }
  if (round < lease->terms().starts[position]) return Verdict::late;
  if (round < lease->progress().sealed_below)
    return lease->is_filled(round, position) ? Verdict::duplicate : Verdict::late;
  if (!spool.add(*lease, {round, position, offer.value.steps})) return Verdict::duplicate;
  return std::nullopt;
}

// A value that a reading without a hold has followed, or that was itself saved as one, is not held.
bool Admission::is_outdated(Route route, const Batch::Offer& offer, Round round, Instant now) {
  SpooledLease& lease = *route.lease;
  const SensorId sensor = lease.terms().sensors[route.position];
  const SensorId first_id = first_ids_[sensor];
  // A former id's repeats look like readings here.
  if (first_id != sensor && campus_->sensors[first_id].hold > 0) return false;
  if (campus_->sensors[sensor].hold == 0) return false;
  const RoundClock& clock = lease.terms().clock;
  const RoundRange later{std::max(round + 1, clock.round_at(sealer.overdue_before(now))),
                         clock.round_at(sealer.present(now) + settings.max_ahead) + 1};
  return HoldKeeper::has_plain_reading(lease, sensor, round, later) ||
         (HoldKeeper::has_plain_reading(lease, sensor, round, {round, round + 1}) &&
          recent_.has_reading(digest_as_retry(sensor, offer.unix_time, offer.value.steps)));
}

// With accept(), it refuses all that store() would when the heir binds.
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
  if (end.is_for_lost_session && has_come_another_way(batch, end.sensor)) return;
  const std::optional<SensorId> successor = successor_of(batch.table().id_of(end.sensor));
  const SensorId sensor = successor ? *successor : present_id(batch.table().id_of(end.sensor));
  SpooledLease* lease = spool.find(campus_->sensors[sensor].segment);
  const Deferred item{sensor, 0, end.unix_time, batch.arrival(), static_cast<std::uint64_t>(end.kind), true};
  if (!clock_) return;
  // The lease may bring a held value from its last holder.
  has_parked_for_successor_ |= successor.has_value();
  if (successor || (!has_lease(sensor) && will_be_leased(sensor))) return spool.park(item);
  if (lease == nullptr) return;
  if (lease->terms().defers() || !lease->deferred().empty() || !lease->terms().lineage.holds.empty())
    return spool.defer(*lease, item);
  holds.end(*lease, sensor, end, *clock_, horizon(now), now);
}

// The sender will drop this value, which has shown that the one before it is no longer true.
void Admission::end_hold_by_refused(const Batch& batch, const Batch::Offer& offer, Instant now) {
  const SensorId sensor = present_id(batch.table().id_of(offer.sensor));
  const SpooledLease* const lease = spool.find(campus_->sensors[sensor].segment);
  if (lease == nullptr || !batch.table().is_held(offer.sensor)) return;
  if (const auto kind = HoldKeeper::end_by_refused(*lease, sensor, *clock_, offer.unix_time))
    end_hold(batch, {offer.sensor, offer.unix_time, 0, *kind, batch.arrival()}, now);
}

Verdict Admission::refusal_of_segment(SensorId sensor) const {
  if (campus_->sensors[sensor].retired()) return Verdict::unknown_sensor;
  return left_to_senders_.contains(sensor) ||
                 ownership.titles().at(campus_->sensors[sensor].segment).answer == Ownership::Answer::rival
             ? Verdict::held
             : Verdict::overloaded;
}

}  // namespace grove::gateway
