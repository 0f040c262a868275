// The life of a segment's lease: asked for, bound, renewed, rewound and closed.
#include <utility>

#include "base/assert.h"
#include "clients/gateway/leases/admission.h"
#include "protocol/source/source_config.h"

namespace grove::gateway {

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
void Admission::follow_lease(SegmentId segment, Instant now) {
  SpooledLease* lease = spool.find(segment);
  if (lease != nullptr) set_routes(*lease, lease);
  duties_.try_emplace(segment);
  Ownership::Title& title = ownership.title(segment, now.steady);
  const bool was_held =
      std::exchange(title.is_held, lease != nullptr && (lease->terms().binds() || lease->terms().is_heir()));
  if (title.is_held && lease->terms().lineage.ends_service) ownership.finish_leaving();
  if (was_held && !ownership.holds_any()) {
    forget_sessions();
    notes_carrier_.reset();
  }
  if (!title.is_held && title.answer >= Ownership::Answer::granted) title.answer = Ownership::Answer::none;
  if (!moving_.empty() || (title.is_held && any_retired(lease->terms().sensors))) assign_duties(now);
}

SpooledLease& Admission::open(SegmentId segment, std::uint64_t token, Instant now) {
  ownership.title(segment, now.steady).heard_at = now.steady;
  return spool.set_terms(terms_for(segment, token, duty(segment)));
}

bool Admission::should_leave(SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  const std::vector<SensorId>& sensors = duty(terms.segment);
  // Only a lease that binds can pass on the open rounds and the held values.
  if (sensors == terms.sensors || terms.is_heir()) return false;
  if (sensors.empty() || !terms.binds()) return true;
  // The old lease serves on while it could not be drained soon.
  const Round too_far = terms.clock.round_at(sealer.present(now) + settings.max_ahead) + 1;
  const Ownership::Title& title = ownership.titles().at(terms.segment);
  return title.is_connected && !title.is_silent(now.steady) &&
         lease.rows().next_row(
             too_far + (lease.rows().oldest_late_round() == no_round ? 0 : lease.ladder().highest())) ==
             no_round;
}

// A standby may not have heard of the newest segments, whose bequests would then reach nobody.
bool Admission::carries_notes(SegmentId segment) {
  if (!notes_carrier_ && ownership.gives_up_leases()) {
    const auto is_in_reach = [&](const auto& entry) {
      return entry.first == segment || (entry.second.is_held && entry.second.is_connected);
    };
    notes_carrier_ = std::ranges::find_if(ownership.titles(), is_in_reach)->first;
  }
  return notes_carrier_ == segment;
}

void Admission::bind(SpooledLease& lease, const LeaseGrant& grant, Instant now) {
  LeaseTerms terms = lease.terms();
  const bool is_heir = terms.is_heir();
  const Bytes own_holds = std::exchange(terms.lineage, {grant.identity}).holds;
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
  const bool has_all_cells = open && open->cells_key == terms.former_cells;
  if (!has_all_cells) terms.former_cells = 0;
  if (open) progress.passed_below = std::max(progress.passed_below, open->reopen(terms, grant.sealed_below));
  // Nothing can be added before the first start, so it is as good as sealed.
  progress.sealed_below =
      std::max({progress.sealed_below, std::ranges::min(terms.starts), open ? open->sealed_below : 0});
  progress.promised_below = progress.sealed_below;
  progress.passed_below = std::max(progress.passed_below, progress.sealed_below);
  spool.advance(lease, progress);
  spool.set_terms(terms);
  if (open) {
    inherit(lease, *open, has_all_cells, now);
    sealer.await_senders(now);
  } else if (!own_holds.empty()) {
    ByteReader in(own_holds);
    holds.inherit(lease, decoded<HoldBequest>(in));
    holds.forget_repeats(lease);
  }
  follow_lease(terms.segment, now);
  take_deferred(lease, is_heir, now);
}

void Admission::inherit(SpooledLease& lease, const OpenRounds& open, bool has_all_cells, Instant now) {
  if (has_all_cells) return;
  for (const OpenRounds::Page& page : open.pages) spool.add_cells(lease, page.number, page.cells);
  holds.inherit(lease, open.holds);
  // Inputs that run have newer notes of their own.
  if (served_term_ == ownership.term()) return;
  ownership.note_bequest(now.steady);
  if (!open.inputs) return;
  open.inputs->store_in(spool, settings.sessions);
  recent_.restore(spool.notes(RecentReadings::note_key));
}

void Admission::take_deferred(SpooledLease& lease, bool is_heir, Instant now) {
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
    const Batch batch(table, item.arrival);
    const Slot slot = terms.position_of(item.sensor);
    const Instant then{now.steady - std::max<Micros>(now.unix_time - item.arrival, 0), item.arrival};
    if (item.ends_hold) {
      holds.end(lease, item.sensor,
                {slot, item.unix_time, 0, static_cast<Batch::HoldEnd::Kind>(item.steps), item.arrival},
                terms.clock, sealer.present(then) + settings.max_ahead, then);
      continue;
    }
    const Round round = terms.clock.round_at(item.unix_time);
    if (item.was_stored) {
      if (round < lease.open_from(slot)) {
        give_up(item, Verdict::expired);
      } else if (!spool.add(lease, {round, slot, item.steps})) {
        report.add(round, item.sensor, Verdict::duplicate);
      }
      continue;
    }
    const std::optional<Verdict> refusal =
        store({&lease, slot}, batch, {slot, {item.steps}, item.unix_time}, round, then);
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
  spool.add_undelivered({item.round, item.sensor, item.steps});
  forget_retries();
}

// A reading that was accepted may be in no result, so neither its retry nor a broker's redelivery may be
// answered with success, and nor may a batch that is still on its way.
void Admission::forget_retries() {
  recent_.restore({});
  clear_note(RecentReadings::note_key);
  for (const std::string& session : settings.sessions) clear_note(session);
  const bool has_served = served_term_ == ownership.term();
  ownership.end_term();
  if (has_served) served_term_ = ownership.term();
}

// Without a lease the gateway cannot know who has the brokers' sessions next, and what they are sent.
void Admission::forget_sessions() {
  // Held values outlast a restore, and their wills must still end them.
  const bool keeps_holds = std::ranges::any_of(
      spool.leases(), [](const auto& each) { return !each.second.terms().lineage.holds.empty(); });
  std::vector<std::string> keys;
  for (const auto& [key, notes] : spool.all_notes()) {
    if (key != RecentReadings::note_key && !(keeps_holds && key.starts_with(wills_key_prefix)))
      keys.push_back(key);
  }
  for (const std::string& key : keys) clear_note(key);
}

void Admission::clear_note(const std::string& key) {
  if (spool.notes(key) != std::vector<Bytes>(1)) spool.add_note({key, true, {}});
}

void Admission::stand_by(SpooledLease& lease, Instant now) {
  for (const Deferred& item : spool.take_deferred(lease)) give_up(item, Verdict::retired);
  LeaseTerms terms = lease.terms();
  if (terms.is_heir() || !terms.lineage.holds.empty()) {
    // An heir withdraws and asks anew, or its predecessor's bequest would wait for as long as it stands by.
    terms.leaving |= terms.is_heir();
    terms.lineage = {terms.lineage.former};
    spool.set_terms(terms);
    follow_lease(terms.segment, now);
  }
  ownership.hear(terms.segment, Ownership::Answer::rival, now.steady);
  review(now);
  if (ownership.holds_any()) return;
  // The rival has the brokers' sessions now.
  spool.drop_notes();
  recent_.restore({});
}

void Admission::succeed(SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  std::set<SensorId> sensors(duty(terms.segment).begin(), duty(terms.segment).end());
  // The collector waits for the heir, which must therefore ask even if it is only to leave.
  if (sensors.empty()) sensors.insert(terms.sensors.begin(), terms.sensors.end());
  if (terms.binds()) {
    for (const Deferred& item : lease.deferred()) {
      if (!item.ends_hold) sensors.insert(item.sensor);
    }
    for (const auto& [sensor, former] : former_ids_) {
      if (sensors.contains(former)) sensors.erase(sensor);
    }
  }
  LeaseTerms heir = terms_for(terms.segment, terms.heir, {sensors.begin(), sensors.end()});
  heir.former_cells = terms.cells_key();
  heir.clock = terms.clock;
  heir.lineage = terms.lineage;
  for (const SensorId sensor : terms.binds() ? heir.sensors : std::vector<SensorId>()) {
    const bool stays = std::ranges::binary_search(terms.sensors, sensor);
    heir.lineage.open_from.push_back(stays ? lease.open_from(terms.position_of(sensor)) : no_round);
  }
  set_routes(lease, nullptr);
  spool.set_terms(heir);
  follow_lease(heir.segment, now);
}

void Admission::rewind(SpooledLease& lease, const LeaseProgress& collector) {
  on_answered(lease, spool.rewind(lease, collector), Verdict::expired);
  holds.forget_repeats(lease);
  forget_retries();
}

// The new lease starts after all that the log holds of its sensors, so nothing can count twice.
void Admission::start_over(SpooledLease& lease, std::uint64_t token, Instant now) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the lease is closed below.
  const LeaseTerms old = lease.terms();
  std::vector<Deferred> items;
  const auto carry = [&](std::span<const HeldReading> readings) {
    for (const HeldReading& reading : readings) {
      const Micros time = old.clock.origin_unix + static_cast<Micros>(reading.round) * old.clock.period;
      if (!reading.is_repeat && reading.amendment != Amendment::withdrawal)
        items.push_back(
            {old.sensors[reading.position], reading.round, time, time, reading.steps, false, true});
    }
  };
  carry(lease.row_readings());
  carry(lease.supplements());
  carry(HoldKeeper::unanswered(lease));
  items.insert(items.end(), lease.deferred().begin(), lease.deferred().end());

  LeaseTerms terms =
      terms_for(old.segment, token, duty(old.segment).empty() ? old.sensors : duty(old.segment));
  terms.lineage.former = old.lineage.former;
  ByteWriter out(terms.lineage.holds);
  encode(out, HoldKeeper::bequest(lease));
  set_routes(lease, nullptr);
  spool.close(old.segment);
  SpooledLease& next = spool.set_terms(terms);
  for (const Deferred& item : items) spool.defer(next, item);
  forget_retries();
  follow_lease(old.segment, now);
  ownership.title(old.segment, now.steady).heard_at = now.steady;
  review(now);
}

void Admission::on_answered(const SpooledLease& lease, std::span<const HeldReading> readings,
                            Verdict verdict) {
  if (verdict == Verdict::saved && !report.lists_saved())
    return report.count_saved(std::ranges::count(readings, false, &HeldReading::is_repeat));
  for (const HeldReading& reading : readings) {
    const SensorId sensor = lease.terms().sensors[reading.position];
    if (reading.amendment == Amendment::withdrawal) continue;
    if (!reading.is_repeat) report.add(reading.round, sensor, verdict);
    if (verdict != Verdict::saved) spool.add_undelivered({reading.round, sensor, reading.steps});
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

void Admission::close(SpooledLease& lease, Verdict verdict, Instant now) {
  const SegmentId segment = lease.terms().segment;
  on_answered(lease, lease.row_readings(), verdict);
  on_answered(lease, lease.supplements(), verdict);
  on_answered(lease, HoldKeeper::unanswered(lease), verdict);
  for (const Deferred& item : lease.deferred()) give_up(item, verdict);
  set_routes(lease, nullptr);
  spool.close(segment);
  follow_lease(segment, now);
  review(now);
}

}  // namespace grove::gateway
