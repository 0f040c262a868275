// The life of a segment's lease: asked for, bound, renewed and closed.
#include <utility>

#include "base/assert.h"
#include "clients/gateway/leases/admission.h"
#include "clients/gateway/leases/lost_rounds.h"
#include "clients/gateway/leases/lost_rows.h"
#include "protocol/source/source_config.h"

namespace grove::gateway {
namespace {

// A large estate goes only with a few goodbyes, since the segments may share thin links.
constexpr std::size_t least_estate_copies = 3;
constexpr std::size_t spare_estate_bytes = std::size_t{256} << 10;

bool any_changed_series(const Campus& campus, std::span<const SensorId> sensors) {
  return std::ranges::any_of(former_ids(campus, sensors), [&](const FormerId& ids) {
    return campus.sensors[ids.former].series != campus.sensors[ids.sensor].series;
  });
}

// It withdraws no repeat, so it may come while a goodbye is on its way.
HoldTimeline::End end_of_repeats(const HoldTimeline& timeline, Round round) {
  return {.kind = HoldTimeline::End::Kind::unstamped, .arrival = round, .earliest = timeline.repeats().end()};
}

// A backup has only what its history had, so a cell that this gateway later found empty is empty there too.
// By position, the rounds before the lease's start in which its acknowledged readings can therefore count.
std::vector<RoundRange> known_empty_rounds(const Campus& campus, std::span<const SensorId> sensors,
                                           const Lineage& before, const LeaseGrant& grant,
                                           Round furthest_row) {
  std::vector<RoundRange> rounds(sensors.size());
  if (grant.untouched_since == 0 || grant.untouched_since > before.pedigree.incarnation()) return rounds;
  ByteReader in(before.holds);
  const Holds held = before.holds.empty() ? Holds() : decoded<HoldBequest>(in).holds;
  for (std::size_t position = 0; position < sensors.size(); ++position) {
    const Round start = grant.starts[position];
    // The log may have a repeat in the place of a held value.
    if (!held.contains(sensors[position]) && campus.sensors[sensors[position]].hold == 0 &&
        grant.sealed_below < start && start <= furthest_row)
      rounds[position] = {grant.sealed_below, start};
  }
  return rounds;
}

// The log may have what the gateway's very lease had stored.
bool has_lost_lease(const Lineage& before, const LeaseGrant& grant) {
  return grant.untouched_since == before.pedigree.incarnation();
}

}  // namespace

LeaseTerms Admission::terms_for(SegmentId segment, std::uint64_t token, std::vector<SensorId> sensors) const {
  const std::uint64_t digest = source_config(*campus_, sensors, token).sensors_digest;
  return {segment, token, std::move(sensors), digest};
}

void Admission::set_routes(const SpooledLease& lease, SpooledLease* target) {
  const LeaseTerms& terms = lease.terms();
  for (std::uint32_t position = 0; position < terms.sensors.size(); ++position) {
    const bool is_open = terms.binds() || (terms.is_heir() && lease.open_from(position) != no_round);
    routes_[terms.sensors[position]] = {is_open ? target : nullptr, position};
  }
}

// After any change of who holds the segment.
void Admission::follow_lease(SegmentId segment, Instant now, bool keeps_estate) {
  SpooledLease* lease = spool.find(segment);
  if (lease != nullptr) set_routes(*lease, lease);
  if (lease != nullptr && any_changed_series(*campus_, lease->terms().sensors))
    lease->avoid_waves_for_passed_rounds();
  duties_.try_emplace(segment);
  Ownership::Title& title = ownership.title(segment, now.steady);
  const bool was_held =
      std::exchange(title.is_held, lease != nullptr && (lease->terms().binds() || lease->terms().is_heir()));
  if (title.is_held && lease->terms().lineage.ends_service) ownership.finish_leaving();
  if (was_held && !ownership.holds_any()) {
    keeps_estate ? estate_.suspend() : estate_.forget();
    estate_carriers_.clear();
    proof_copies_ = 0;
    ownership.set_leaving({});
  }
  if (!title.is_held && title.answer >= Ownership::Answer::granted) title.answer = Ownership::Answer::none;
  if (!moving_.empty() || !left_to_senders_.empty() || (title.is_held && any_retired(lease->terms().sensors)))
    assign_duties(now);
}

SpooledLease& Admission::open(SegmentId segment, std::uint64_t token, Instant now) {
  ownership.title(segment, now.steady).heard_at = now.steady;
  LeaseTerms terms = terms_for(segment, token, duty(segment));
  if (const auto known = spool.pedigrees().find(segment); known != spool.pedigrees().end())
    terms.lineage.pedigree = known->second;
  return spool.set_terms(terms);
}

bool Admission::should_leave(SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  const std::vector<SensorId>& sensors = duty(terms.segment);
  // Only a lease that binds can pass on the open rounds and the held values.
  if (sensors == terms.sensors || terms.goes_on() || terms.lineage.only_tells) return false;
  if (sensors.empty() || !terms.binds()) return true;
  // The old lease serves on while it could not be drained soon.
  const Ownership::Title& title = ownership.titles().at(terms.segment);
  return title.is_connected && !title.is_silent(now.steady);
}

// The rounds before a hastened row stay open only for a lease that inherits them. So with no edit to carry
// them on, the goodbye waits for early readings, unless a wrong clock has put them further ahead than a
// sender may.
Round Admission::rows_to_hasten(const SpooledLease& lease, Instant now) const {
  Round end = lease.rows().end_before(no_round);
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    if (timeline.waiting_reports() > 0) end = std::max(end, timeline.last_report_before(no_round) + 1);
  }
  return may_leave_before(lease, end, now) ? end : 0;
}

bool Admission::may_leave_before(const SpooledLease& lease, Round end, Instant now) const {
  const bool is_carried_on =
      lease.terms().heir != 0 || (!ownership.gives_up_leases() && any_retired(lease.terms().sensors));
  const Round too_far = lease.terms().clock.round_at(sealer.present(now) + settings.max_ahead) + 1;
  return is_carried_on || end > too_far;
}

// Its predecessor may have hastened rows, which count as its own.
bool Admission::has_reached_last_row(const SpooledLease& lease, Instant now) const {
  const LeaseTerms& terms = lease.terms();
  const Round end = lease.progress().passed_below;
  return !terms.binds() || may_leave_before(lease, end, now) ||
         end <= std::max(terms.leaves_at, terms.clock.round_at(sealer.ended_before(now)) + 1);
}

Estate Admission::estate_for(SegmentId segment, std::size_t spare_bytes,
                             std::vector<std::string>& left_behind) {
  Estate estate{estate_.service(), ownership.gives_up_leases()};
  if (!estate.ends_service) return estate;
  for (const auto& [id, lease] : spool.leases()) {
    if (lease.terms().binds()) estate.leaving.push_back(lease.terms().lineage.pedigree.incarnation());
  }
  std::ranges::sort(estate.leaving);
  if (proof_copies_ < least_estate_copies) estate.proofs = estate_.proofs(spare_bytes);
  proof_copies_ += estate.proofs.empty() ? 0 : 1;
  if (!estate_carriers_.empty() && !estate_carriers_.contains(segment)) return estate;
  Bytes contents = estate_.contents(left_behind);
  if (estate_carriers_.empty()) {
    const std::size_t copies = std::max(least_estate_copies, spare_estate_bytes / contents.size());
    // A standby may not have heard of the newest segments.
    for (const bool is_in_reach : {true, false}) {
      for (const auto& [id, title] : ownership.titles()) {
        const SpooledLease* const lease = spool.find(id);
        if (title.is_held && estate_carriers_.size() < copies &&
            (!is_in_reach || (title.is_connected && !any_retired(lease->terms().sensors))))
          estate_carriers_.insert(id);
      }
    }
  }
  if (estate_carriers_.contains(segment)) estate.contents = std::move(contents);
  return estate;
}

// Rows go out by a clock that may be ahead, and seals trail a settled one by the lateness at most.
Micros Admission::last_service(const SpooledLease& lease) const {
  const RoundClock& clock = lease.terms().clock;
  return std::min(clock.start_of(lease.progress().passed_below),
                  clock.start_of(lease.progress().sealed_below) + settings.lateness);
}

void Admission::bind(SpooledLease& lease, const LeaseGrant& grant, Instant now) {
  LeaseTerms terms = lease.terms();
  const bool is_heir = terms.is_heir();
  LostRows lost_rows(spool, lease, report);
  Lineage before = std::exchange(terms.lineage, {terms.lineage.pedigree});
  terms.lineage.pedigree.add({grant.history, grant.incarnation, terms.sensor_set()});
  // The log may lack what its predecessor delivered, and a note is then older than what the gateway knows.
  // It lacks nothing if it has that very lease's goodbye.
  const bool has_own_goodbye = grant.inheritance && grant.inheritance->cells_key == terms.former_cells &&
                               grant.untouched_since != 0 &&
                               grant.untouched_since == before.pedigree.incarnation();
  const bool crosses_restore = is_heir && before.pedigree.history() != grant.history && !has_own_goodbye;
  if (crosses_restore) {
    ByteWriter out(before.holds);
    encode(out, HoldKeeper::bequest(lease));
  }
  terms.token_was_granted = true;
  clock_ = terms.clock = grant.clock;
  terms.starts = grant.starts;
  for (std::uint32_t end = 0; const LeaseRun& run : grant.runs) {
    end += run.count;
    if (!run.taken.empty())
      terms.lineage.taken.push_back({terms.sensors[end - run.count], terms.sensors[end - 1], run.taken});
  }
  LeaseProgress progress = lease.progress();
  const std::optional<OpenRounds>& open = grant.inheritance;
  const bool has_all_cells = open && !crosses_restore && open->cells_key == terms.former_cells;
  if (!has_all_cells) terms.former_cells = 0;
  std::vector<SensorPast> pasts = pasts_in(grant.legacies, open, former_ids(*campus_, terms.sensors));
  std::erase_if(
      pasts, [&](const SensorPast& past) { return !std::ranges::binary_search(terms.sensors, past.sensor); });
  if (open) progress.passed_below = std::max(progress.passed_below, open->reopen(terms, grant.sealed_below));
  Round inherited_seal = open ? open->sealed_below : 0;
  for (const SensorPast& past : pasts) {
    // The collector keeps the rounds of a sensor's last lease open for its next, under whichever id.
    const bool has_note = !past.left->sensors.empty();
    if (open || has_note) reopen_moved(terms, progress, past, grant, now);
    if (has_note)
      inherited_seal = std::min(inherited_seal,
                                std::max(grant.sealed_below, terms.starts[terms.position_of(past.sensor)]));
  }
  // The seal goes back only for the sensors that come from other leases.
  for (std::uint32_t position = 0; open && position < terms.sensors.size(); ++position) {
    if (inherited_seal < open->sealed_below &&
        std::ranges::binary_search(open->sensors, terms.sensors[position]))
      terms.starts[position] = std::max(terms.starts[position], open->sealed_below);
  }
  std::optional<LostRounds> lost =
      open ? std::nullopt
           // An earlier source's leap may have left repeats of which the gateway knows nothing.
           : LostRounds::of(before, grant.untouched_since,
                            terms.lineage.taken.empty() ? grant.logged : std::nullopt, grant.sealed_below);
  for (std::uint32_t position = 0; lost && position < terms.sensors.size(); ++position) {
    const SensorId sensor = terms.sensors[position];
    const Round start = grant.starts[position];
    if (terms.starts[position] != start) continue;
    reopen_moved(terms, progress,
                 {sensor, sensor, lost->open_from(sensor, campus_->sensors[sensor].hold > 0, start)}, grant,
                 now);
    if (terms.starts[position] < start) lost->note_reopened(sensor, start);
  }
  const std::vector<Deferred> known = take_known_cells(lease, before, grant, now);
  // Nothing can be added before the first start, so it is as good as sealed.
  progress.sealed_below = std::max({progress.sealed_below, std::ranges::min(terms.starts), inherited_seal});
  if (open) progress.passed_below = std::max(progress.passed_below, open->sealed_below);
  progress.passed_below = std::max(progress.passed_below, progress.sealed_below);
  for (const Deferred& item : known) {
    progress.sealed_below = std::min(progress.sealed_below, item.round);
    progress.passed_below = std::max(progress.passed_below, grant.starts[terms.position_of(item.sensor)]);
  }
  const std::vector<RoundRange> known_empty =
      has_lost_lease(before, grant)
          ? std::vector<RoundRange>(terms.sensors.size())
          : known_empty_rounds(*campus_, terms.sensors, before, grant, furthest_row(now));
  lost_rows.make_room(known_empty, progress);
  progress.promised_below = progress.sealed_below;
  spool.advance(lease, progress);
  spool.set_terms(terms);
  sealer.resume(open ? std::optional(last_service(lease)) : std::nullopt, now);
  if (!has_all_cells) inherit_estate(grant);
  if (open) {
    if (!has_all_cells) {
      for (const OpenRounds::Page& page : open->pages) spool.add_cells(lease, page.number, page.cells);
      holds.inherit(lease, open->holds);
      // Values from a history that a restore has cut off may be about to take the place of those.
      if (open->deliveries && before.holds.empty())
        spool.inherit_history(lease, *open->deliveries, open->sensors);
    }
    sealer.await_senders(now);
  }
  for (const SensorPast& past : pasts) inherit_past(lease, past, grant.former_holds);
  forget_retries_before(grant.history, before.pedigree);
  if (!before.holds.empty() && (!open || crosses_restore || before.was_sure)) {
    ByteReader in(before.holds);
    holds.inherit_lost(lease, decoded<HoldBequest>(in),
                       open && !is_heir && grant.estate.service.history == grant.history);
  }
  if (lost) lost->restore_holds(spool, lease);
  follow_lease(terms.segment, now);
  lease.note_ended(terms.clock.round_at(sealer.ended_before(now)));
  if (lost_rows.deliver(known_empty)) forget_retries();
  for (const Deferred& item : known) {
    if (!spool.add(lease, {item.round, terms.position_of(item.sensor), item.steps}))
      give_up(item, Verdict::expired);
  }
  if (is_heir && !crosses_restore) replay_parked_states(lease, now);
  take_deferred(lease, before.open_from, now);
  // Only now, since these pages have the cells of the readings that it has brought along.
  if (lost) lost->restore_other_cells(spool, lease);
  drop_removed_holds(lease, now);
  review_parked(now);
  if (ownership.phase() == Phase::serving) estate_.note_serving();
}

// As OpenRounds::reopen() does for the sensors that stay.
void Admission::reopen_moved(LeaseTerms& terms, LeaseProgress& progress, const SensorPast& past,
                             const LeaseGrant& grant, Instant now) {
  Round floor = grant.sealed_below;
  for (const auto& [sensors, round] : grant.new_ids_from) {
    if (sensors.contains(past.sensor)) floor = std::max(floor, round);
  }
  Round& start = terms.starts[terms.position_of(past.sensor)];
  const Round known_from = std::max(past.open_from, floor);
  if (known_from < start && start <= std::max(furthest_row(now), progress.passed_below))
    progress.passed_below = std::max(progress.passed_below, std::exchange(start, known_from));
}

// Takes those deferred readings from the lease that can count before its start.
std::vector<Deferred> Admission::take_known_cells(SpooledLease& lease, const Lineage& before,
                                                  const LeaseGrant& grant, Instant now) {
  if (grant.untouched_since == 0) return {};
  const LeaseTerms& terms = lease.terms();
  const std::vector<RoundRange> known_empty =
      known_empty_rounds(*campus_, terms.sensors, before, grant, furthest_row(now));
  const auto has_empty_cell = [&](const Deferred& item) {
    if (item.ends_hold || (item.was_stored && has_lost_lease(before, grant)) ||
        !std::ranges::binary_search(terms.sensors, item.sensor))
      return false;
    const RoundRange rounds = known_empty[terms.position_of(item.sensor)];
    return item.round >= rounds.first && item.round < rounds.end;
  };
  std::vector<Deferred> known;
  for (const Deferred& item : spool.take_deferred(lease))
    has_empty_cell(item) ? known.push_back(item) : spool.defer(lease, item);
  return known;
}

void Admission::inherit_past(SpooledLease& lease, const SensorPast& past,
                             std::span<const FormerHold> former_holds) {
  for (const OpenRounds::Page& page : past.left->pages)
    spool.add_cells(lease, page.number, FilledCells::renumbered(page.cells, past.former, past.sensor));
  const auto held = past.left->holds.holds.find(past.former);
  if (held == past.left->holds.holds.end()) return;
  HoldTimeline timeline = held->second;
  if (past.former != past.sensor) {
    const auto own = std::ranges::equal_range(former_holds, past.sensor, {}, &FormerHold::sensor);
    const auto last = std::ranges::find(own, past.former, &FormerHold::former);
    // The collector puts a removed sensor's repeats into the extremes at once, and those cannot be amended.
    if (last == own.end() || (last->has_extremes && was_absent_between(past.former, past.sensor))) {
      timeline.close_before(timeline.repeats().end());
    } else {
      timeline.renumber(last->ids_back, [&](std::uint32_t ids_back) {
        const auto hold = std::ranges::find(own, ids_back, &FormerHold::ids_back);
        return hold == own.end() ? 0 : hold->end;
      });
    }
  }
  const bool is_same_metric = campus_->metric_of(past.former).name == campus_->metric_of(past.sensor).name;
  timeline.convert([&](std::uint64_t steps) {
    const ParsedValue value = converted(steps, past.former, past.sensor);
    return value.refusal || !is_same_metric ? no_reading : value.steps;
  });
  // Its device's death would go unheard while it was absent, or under a name that is gone.
  if (was_absent_between(past.former, past.sensor) ||
      campus_->sensors[past.former].name != campus_->sensors[past.sensor].name)
    timeline.end(end_of_repeats(timeline, 0));
  holds.inherit(lease, {{{past.sensor, std::move(timeline)}}});
}

void Admission::hear_of_removals(SpooledLease& lease, std::span<const SensorsFrom> removals) {
  for (const SensorsFrom& removal : removals) {
    removal.sensors.for_each([&](SensorId sensor) {
      const auto held = lease.holds().values().find(sensor);
      if (held != lease.holds().values().end() && held->second.next_repeat() != no_round)
        SpooledHolds(spool, lease).end(sensor, end_of_repeats(held->second, removal.round));
    });
  }
}

void Admission::inherit_estate(const LeaseGrant& grant) {
  Estate estate = grant.estate;
  // Another gateway may have served after it, in a history that a restore has cut off.
  if (estate.service.history != grant.history) estate = {estate.service, estate.ends_service};
  EstateKeeper::Outcome outcome = estate_.inherit(estate, served_term_ == ownership.term());
  if (outcome.has_new_proofs) recent_.restore(spool.notes(RecentReadings::note_key));
  // The notes are dropped once another gateway may have served, and brought values of its own.
  if (std::ranges::all_of(spool.notes(HoldWays::note_key), &Bytes::empty)) ways_.restore({});
  if (outcome.was_cut_short) forget_retries();
  merge_parked(std::move(outcome.parked), outcome.has_overlapped);
  ownership.set_leaving(spool.services().leaving);
}

// Takes the item as it would have been taken at its arrival. The table is of the lease's sensors.
std::optional<Verdict> Admission::replay(SpooledLease& lease, const SensorTable& table, const Deferred& item,
                                         Instant now) {
  const LeaseTerms& terms = lease.terms();
  const Slot slot = terms.position_of(item.sensor);
  const Instant then{now.steady - std::max<Micros>(now.unix_time - item.arrival, 0), item.arrival};
  if (item.ends_hold) {
    holds.end(lease, item.sensor,
              {slot, item.unix_time, 0, static_cast<Batch::HoldEnd::Kind>(item.steps), item.arrival},
              terms.clock, sealer.present(then) + settings.max_ahead, then);
    return std::nullopt;
  }
  if (item.unix_time < terms.clock.origin_unix) return Verdict::late;
  if (lease.is_superseded(slot)) return Verdict::unknown_sensor;
  return store({&lease, slot}, Batch(table, item.arrival), {slot, {item.steps}, item.unix_time},
               terms.clock.round_at(item.unix_time), then);
}

void Admission::take_deferred(SpooledLease& lease, std::span<const Round> heirs_open_from, Instant now) {
  const bool is_heir = !heirs_open_from.empty();
  const std::vector<Deferred> items = spool.take_deferred(lease);
  if (items.empty()) return;
  const LeaseTerms& terms = lease.terms();
  const SensorTable table(*campus_, terms.sensors);
  for (const Deferred& item : items) {
    if (!std::ranges::binary_search(terms.sensors, item.sensor) || item.unix_time < terms.clock.origin_unix ||
        lease.is_superseded(terms.position_of(item.sensor))) {
      give_up(item, Verdict::expired);
      continue;
    }
    const Slot slot = terms.position_of(item.sensor);
    const Round round = terms.clock.round_at(item.unix_time);
    if (item.was_stored) {
      if (round < lease.open_from(slot)) {
        give_up(item, Verdict::expired);
      } else if (!spool.add(lease, {round, slot, item.steps})) {
        report.add(round, item.sensor, Verdict::duplicate);
      }
      continue;
    }
    // It was taken as a held value for the first open round, and an edit has ended the hold since.
    if (is_heir && !item.ends_hold && table.sensors()[slot].hold == 0 && round < heirs_open_from[slot] &&
        lease.open_from(slot) == heirs_open_from[slot]) {
      const Micros hold = terms.clock.start_of(lease.open_from(slot)) + 1 - item.unix_time;
      const HoldKeeper::Taken taken =
          holds.take(lease, item.sensor, hold, {slot, {item.steps}, item.unix_time}, now);
      if (taken.is_plain || taken.refusal) report.add(round, item.sensor, Verdict::duplicate);
      continue;
    }
    const std::optional<Verdict> refusal = replay(lease, table, item, now);
    if (!refusal) continue;
    // A held value was taken for the open rounds that follow its own, and newer ones stand in those.
    const bool is_replaced = is_heir && table.sensors()[slot].hold > 0;
    refusal == Verdict::duplicate || is_replaced ? report.add(round, item.sensor, Verdict::duplicate)
                                                 : give_up(item, Verdict::expired);
  }
}

void Admission::give_up(const Deferred& item, Verdict verdict) {
  if (item.ends_hold) return;
  report.add(item.round, item.sensor, verdict);
  spool.add_undelivered({item.round, item.sensor, item.steps, item.unix_time});
  forget_retries();
}

// A reading that was accepted may be in no result, so neither its retry nor a broker's redelivery may be
// answered with success, and nor may a batch that is still on its way.
void Admission::forget_retries() {
  recent_.restore({});
  estate_.clear_note(RecentReadings::note_key);
  for (const std::string& session : settings.sessions) estate_.clear_note(session);
  const bool has_served = served_term_ == ownership.term();
  ownership.end_term();
  if (has_served) served_term_ = ownership.term();
}

void Admission::stand_by(SpooledLease& lease, const ClaimAnswer& answer, Instant now) {
  if (LostRows(spool, lease, report).give_up(Verdict::retired)) forget_retries();
  for (const Deferred& item : spool.take_deferred(lease)) give_up(item, Verdict::retired);
  LeaseTerms terms = lease.terms();
  Pedigree& pedigree = terms.lineage.pedigree;
  // In another history the holder may be one that a restore has brought back.
  pedigree.has_successor |= !pedigree.leases.empty() && pedigree.history() == answer.history;
  if (terms.goes_on() || pedigree != lease.terms().lineage.pedigree) {
    // An heir withdraws and asks anew, or its predecessor's bequest would wait for as long as it stands by.
    terms.leaving |= terms.goes_on();
    terms.lineage = {pedigree};
    spool.set_terms(terms);
    follow_lease(terms.segment, now);
  }
  ownership.hear(terms.segment, Ownership::Answer::rival, now.steady);
  ownership.title(terms.segment, now.steady).rival = answer.rival;
  review(now);
  if (ownership.holds_any()) return;
  // The rival has the brokers' sessions now.
  give_up_parked();
  spool.drop_notes();
  spool.set_services({});
  recent_.restore({});
  retries_forgotten_in_ = answer.history;
}

void Admission::succeed(SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  std::set<SensorId> sensors(duty(terms.segment).begin(), duty(terms.segment).end());
  // The collector waits for the heir, which must therefore ask even if it is only to leave.
  if (sensors.empty()) sensors.insert(terms.sensors.begin(), terms.sensors.end());
  if (terms.binds()) {
    for (const Deferred& item : lease.deferred()) {
      if (!item.ends_hold || std::ranges::binary_search(terms.sensors, item.sensor))
        sensors.insert(item.sensor);
    }
    for (const auto& [sensor, former] : former_ids_) {
      if (sensors.contains(former)) sensors.erase(sensor);
    }
  }
  if (terms.is_heir()) {
    sensors.clear();
    for (std::uint32_t position = 0; position < terms.sensors.size(); ++position) {
      if (lease.open_from(position) != no_round) sensors.insert(terms.sensors[position]);
    }
  }
  LeaseTerms heir = terms_for(terms.segment, terms.heir, {sensors.begin(), sensors.end()});
  heir.former_cells = terms.cells_key();
  heir.clock = terms.clock;
  heir.lineage = terms.lineage;
  std::erase(heir.lineage.open_from, no_round);
  for (const SensorId sensor : terms.binds() ? heir.sensors : std::vector<SensorId>()) {
    const bool stays = std::ranges::binary_search(terms.sensors, sensor);
    heir.lineage.open_from.push_back(stays ? lease.open_from(terms.position_of(sensor)) : no_round);
  }
  set_routes(lease, nullptr);
  spool.set_terms(heir);
  follow_lease(heir.segment, now);
}

void Admission::on_answered(const SpooledLease& lease, std::span<const HeldReading> readings,
                            Verdict verdict) {
  if (verdict == Verdict::saved && !report.lists_saved())
    return report.count_saved(std::ranges::count(readings, false, &HeldReading::is_repeat));
  for (const HeldReading& reading : readings) {
    const SensorId sensor = lease.terms().sensors[reading.position];
    if (reading.amendment == Amendment::withdrawal) continue;
    if (!reading.is_repeat) report.add(reading.round, sensor, verdict);
    if (verdict != Verdict::saved)
      spool.add_undelivered(
          {reading.round, sensor, reading.steps, lease.terms().clock.start_of(reading.round)});
  }
  if (verdict != Verdict::saved && !readings.empty()) forget_retries();
}

void Admission::on_answered(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) {
  if (verdict == Verdict::saved && !report.lists_saved())
    return report.count_saved(readings.strip.is_repeat ? 0 : readings.size());
  thread_local std::vector<HeldReading> listed;
  listed.clear();
  append_readings(readings, listed);
  on_answered(lease, listed, verdict);
}

void Admission::close(SpooledLease& lease, std::optional<Verdict> reason, Instant now) {
  const Verdict verdict = reason.value_or(Verdict::retired);
  const bool keeps_estate = !reason && !ownership.gives_up_leases();
  const SegmentId segment = lease.terms().segment;
  spool.place(lease);
  lease.rows().skim([&](const RowStore::Slice& slice) {
    if (slice.strip.is_repeat) return;
    const SensorId sensor = lease.terms().sensors[slice.strip.position];
    slice.for_each([&](Round row, std::uint64_t) { report.add(row - slice.strip.shift, sensor, verdict); });
  });
  if (lease.rows().reading_count() > 0) forget_retries();
  if (LostRows(spool, lease, report).give_up(verdict)) forget_retries();
  on_answered(lease, lease.supplements(), verdict);
  on_answered(lease, HoldKeeper::unanswered(lease), verdict);
  for (const Deferred& item : lease.deferred()) give_up(item, verdict);
  set_routes(lease, nullptr);
  const bool was_held = lease.terms().binds() || lease.terms().is_heir();
  spool.close(segment, /*gives_up_rows=*/true);
  follow_lease(segment, now, keeps_estate);
  if (was_held && reason) ownership.title(segment, now.steady).was_taken = true;
  if (was_held && !ownership.holds_any() && !keeps_estate) give_up_parked();
  review(now);
}

}  // namespace grove::gateway
