#include "clients/gateway/leases/hold_keeper.h"

#include <ranges>

namespace grove::gateway {
namespace {

using End = HoldTimeline::End;

// Each supplement is an entry of the log.
constexpr Micros provisional_step = second;
constexpr std::size_t max_unanswered_from_holds = 65'536;
// Reports whose repeats can still be amended, of all sensors. Each takes about 160 bytes.
constexpr std::size_t max_remembered_reports = 8'000'000;
constexpr std::size_t min_remembered_reports_each = 1024;

HoldTimeline::Moment moment_of(const RoundClock& clock, Micros unix_time) {
  return {clock.round_at(unix_time), std::max<Micros>(unix_time - clock.origin_unix, 0) % clock.period};
}

// A lease that is leaving makes its repeats right up to here, and leaves the rest to its heir.
Round last_duty(const SpooledLease& lease, const HoldTimeline& timeline) {
  // Senders may be waiting for an heir, and a report from a wrong clock would draw a whole hold of repeats.
  const Round last_report = lease.terms().heir == 0 ? timeline.last_report_before(no_round) : 0;
  const Round duty = std::max({lease.terms().leaves_at, timeline.repeats().end(), last_report});
  // A report that has found its cells filled was acknowledged for the next, and nobody need come after.
  const bool owes_a_report =
      lease.terms().heir == 0 && timeline.next_repeat() != no_round && !timeline.unanswered().empty();
  return owes_a_report ? std::max(duty, timeline.next_repeat() + 1) : duty;
}

}  // namespace

bool HoldKeeper::still_holds(const SpooledLease& lease, SensorId sensor, Round round) {
  if (lease.holds().values().empty()) [[likely]]
    return false;
  const auto found = lease.holds().values().find(sensor);
  if (found == lease.holds().values().end()) return false;
  const HoldTimeline& timeline = found->second;
  return round < timeline.repeats().end() || timeline.next_repeat() != no_round;
}

bool HoldKeeper::has_plain_reading(SpooledLease& lease, SensorId sensor, Round round, RoundRange rounds) {
  const auto found = lease.holds().values().find(sensor);
  const RoundRange unknown =
      found == lease.holds().values().end() ? RoundRange{round, no_round} : found->second.unknown_from(round);
  return lease.has_reading_in({std::max(rounds.first, unknown.first), std::min(rounds.end, unknown.end)},
                              lease.terms().position_of(sensor));
}

std::optional<End::Kind> HoldKeeper::end_by_refused(const SpooledLease& lease, SensorId sensor,
                                                    const RoundClock& clock, Micros unix_time) {
  // What is deferred has yet to reach the timeline.
  for (const Deferred& last : lease.deferred() | std::views::reverse) {
    if (last.sensor != sensor) continue;
    return !last.ends_hold && last.unix_time < unix_time ? std::optional(End::Kind::stamped) : std::nullopt;
  }
  const auto found = lease.holds().values().find(sensor);
  if (found == lease.holds().values().end()) return std::nullopt;
  return found->second.end_by_lost(moment_of(clock, unix_time));
}

HoldKeeper::Taken HoldKeeper::take(SpooledLease& lease, SensorId sensor, Micros hold,
                                   const Batch::Offer& offer, Instant now) {
  const RoundClock& clock = lease.terms().clock;
  const HeldValue::Report held = HeldValue::report(moment_of(clock, offer.unix_time), offer.value.steps,
                                                   std::max<Micros>(hold, 1), clock.period);
  const HoldTimeline::Outcome outcome =
      SpooledHolds(spool_, lease).add(sensor, {held.at, held.steps, held.end});
  const HoldTimeline& timeline = lease.holds().values().at(sensor);
  if (outcome == HoldTimeline::Outcome::duplicate) {
    // Its cell can be empty after a restore of the collector.
    const std::uint32_t position = lease.terms().position_of(sensor);
    return {held.at.round >= lease.open_from(position) && !timeline.waits_for(held.at.round),
            Verdict::duplicate};
  }
  if (outcome == HoldTimeline::Outcome::closed) return {.is_plain = true};
  if (outcome == HoldTimeline::Outcome::replaces) report_replaced(held.at.round, sensor);

  const bool is_surprise = timeline.repeats().at(held.at.round).has_value();
  if (is_surprise || delays_.contains(sensor))
    delays_[sensor].note(sealer_.present(now) - offer.unix_time, is_surprise, now.steady);
  return {};
}

void HoldKeeper::end(SpooledLease& lease, SensorId sensor, const Batch::HoldEnd& end, const RoundClock& clock,
                     Micros horizon, Instant now) {
  // A time from a wrong clock says nothing.
  const bool is_unstamped = end.kind == End::Kind::stamped && end.unix_time > horizon;
  // On a slow link the collector's time is old, and a birth would end values that are only just before it.
  const bool is_timely_birth = end.kind == End::Kind::restart && end.arrival <= horizon;
  const Micros arrival = is_timely_birth ? end.arrival : std::min(end.arrival, sealer_.latest_arrival(now));
  this->end(lease, sensor,
            {is_unstamped ? End::Kind::unstamped : end.kind, moment_of(clock, end.unix_time),
             clock.round_at(arrival)});
}

void HoldKeeper::drop(SpooledLease& lease, SensorId sensor, const RoundClock& clock, Instant now) {
  const auto found = lease.holds().values().find(sensor);
  if (found != lease.holds().values().end() && found->second.next_repeat() != no_round)
    end(lease, sensor, {.kind = End::Kind::unstamped, .arrival = clock.round_at(sealer_.present(now))});
}

void HoldKeeper::end(SpooledLease& lease, SensorId sensor, End end) {
  if (!std::ranges::binary_search(lease.terms().sensors, sensor)) return;
  const auto found = lease.holds().values().find(sensor);
  const bool is_known = found != lease.holds().values().end();
  if (end.only_announces() && (!is_known || found->second.is_live())) return;
  // Its goodbye may be on the way, after which it can withdraw nothing.
  if (lease.terms().leaving && is_known) end.earliest = last_duty(lease, found->second);
  SpooledHolds(spool_, lease).end(sensor, end);
}

void HoldKeeper::inherit_lost(SpooledLease& lease, HoldBequest lost, bool has_served_since) {
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    const auto own = lost.holds.find(sensor);
    if (!has_served_since) {
      SpooledHolds(spool_, lease).close_before(sensor, timeline.repeats().end());
    } else if (own != lost.holds.end() &&
               own->second.last_report_before(no_round) < timeline.last_report_before(no_round)) {
      lost.holds.erase(own);
    }
  }
  const LeaseTerms& terms = lease.terms();
  for (auto& [sensor, timeline] : lost.holds) {
    if (timeline.repeats().end() == 0 || !std::ranges::binary_search(terms.sensors, sensor)) continue;
    // Closing past the lease's start tells that earlier rounds may have repeats.
    timeline.close_before(std::max(timeline.repeats().end(), lease.open_from(terms.position_of(sensor)) + 1));
  }
  inherit(lease, lost);
}

std::vector<HeldReading> HoldKeeper::rewind(SpooledLease& lease, Round readings_end,
                                            const std::optional<UndoneCells>& undone) {
  if (lease.holds().values().empty()) return {};
  std::map<std::uint32_t, RoundSet> on_their_way;
  const auto note = [&](const HeldReading& reading) {
    on_their_way[reading.position].add({reading.round, reading.round + 1});
  };
  spool_.place(lease);
  lease.rows().skim([&](const RowStore::Slice& slice) {
    const Strip& strip = slice.strip;
    if (!lease.holds().values().contains(lease.terms().sensors[strip.position])) return;
    slice.for_each([&](Round row, std::uint64_t) { note({row - strip.shift, strip.position}); });
  });
  std::ranges::for_each(lease.supplements(), note);
  std::vector<HeldReading> lost;
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    const std::uint32_t position = lease.terms().position_of(sensor);
    if (undone) {
      SpooledHolds(spool_, lease).lose_repeats(sensor, *undone, on_their_way[position]);
      continue;
    }
    for (const auto& [round, steps] : timeline.unanswered()) {
      if (round < readings_end && timeline.repeats().at(round)) lost.push_back({round, position, steps});
    }
    SpooledHolds(spool_, lease).lose_repeats(sensor, readings_end, on_their_way[position]);
  }
  return lost;
}

HoldKeeper::Limits HoldKeeper::fill(SpooledLease& lease, Round ended, bool spool_is_full, Instant now) {
  if (lease.holds().values().empty()) return {};
  const std::size_t earlier_count = lease.reading_count();
  const bool had_free_room = free_room_of(lease) > 0;
  if (!lease.terms().leaving && lease.has_kept_up()) close_old_repeats(lease, now);
  // A predecessor may have sent an early report, and left the repeats before it.
  if (lease.terms().leaving) ended = std::max(ended, lease.progress().passed_below);
  Limits limits;
  std::vector<Fill> fills;
  Round first = no_round;
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    const Round next_report = timeline.next_report();
    const Round next_repeat = timeline.next_repeat();
    if (std::min(next_report, next_repeat) >= ended) continue;
    // Only a passed row can be amended, and after a restore one with a repeat may be neither passed nor due.
    if (const Round due = std::min(next_report, next_repeat); timeline.repeats().at(due))
      limits.pass_below = std::max(limits.pass_below, due + 1);
    Fill wish = wish_of(lease, sensor, timeline, ended, spool_is_full, now);
    if (wish.has_extremes && next_repeat < wish.repeats_end) {
      limits.pass_below = std::max(limits.pass_below, wish.repeats_end);
      wish.repeats_end = std::min(wish.repeats_end, lease.progress().passed_below);
    }
    const Round next = std::min(next_report < wish.reports_end ? next_report : no_round,
                                next_repeat < wish.repeats_end ? next_repeat : no_round);
    if (next != no_round) fills.push_back(wish);
    first = std::min(first, next);
  }
  if (!fills.empty()) fill_within_room(lease, fills, std::max(first, lease.progress().sealed_below));
  std::int64_t& credit = credits_[lease.terms().segment];
  credit -= 2 * static_cast<std::int64_t>(lease.reading_count() - earlier_count);
  if (had_free_room) credit = std::max<std::int64_t>(credit, 0);

  for (const auto& [sensor, timeline] : lease.holds().values()) {
    const Round next = std::min(timeline.next_report(), timeline.next_repeat());
    const Round repeated = timeline.repeats().first_from(lease.open_from(lease.terms().position_of(sensor)));
    limits.awaited_from = std::min(limits.awaited_from, next);
    limits.unfilled_from = std::min({limits.unfilled_from, next, has_extremes(sensor) ? repeated : no_round});
    limits.amendable_from = std::min(limits.amendable_from, repeated);
  }
  return limits;
}

HoldKeeper::Fill HoldKeeper::wish_of(const SpooledLease& lease, SensorId sensor, const HoldTimeline& timeline,
                                     Round ended, bool spool_is_full, Instant now) const {
  const bool goes_late = has_extremes(sensor);
  if (lease.terms().leaving) return {sensor, ended, std::min(ended, last_duty(lease, timeline)), goes_late};
  const RoundClock& clock = lease.terms().clock;
  const Round last_report = timeline.last_report_before(ended);
  const Round overdue = clock.round_at(sealer_.sealable_before(now));
  const bool awaits_backlog = sealer_.awaits_backlog(now);
  // The rest of a backlog may bring a newer value for the last report's round.
  const Round reports_end = awaits_backlog && !spool_is_full ? last_report : ended;
  const auto learned = delays_.find(sensor);
  Micros time =
      sealer_.repeatable_before(now) - (learned == delays_.end() ? 0 : learned->second.delay(now.steady));
  if (goes_late) time -= time % provisional_step;
  const Round usual = awaits_backlog ? 0 : clock.round_at(time);
  return {sensor, reports_end,
          std::min(reports_end, std::max({overdue, usual, last_report, timeline.repeats().end()})),
          goes_late};
}

void HoldKeeper::note_answered(const SpooledLease& lease, std::size_t count) {
  std::int64_t& credit = credits_[lease.terms().segment];
  credit = std::min(credit + static_cast<std::int64_t>(count), static_cast<std::int64_t>(most_unanswered()));
}

std::size_t HoldKeeper::most_unanswered() const {
  return std::min(max_unanswered_from_holds, max_spooled_readings_ / spool_.leases().size() / 2);
}

// After an outage the rounds are filled as they are answered, and half of the share is left for senders.
std::size_t HoldKeeper::free_room_of(const SpooledLease& lease) const {
  const std::size_t most = most_unanswered();
  std::size_t count = lease.reading_count();
  // What a sender with a fast clock has put ahead cannot drain yet.
  if (count > most / 2) count -= lease.early_reading_count();
  return count > most ? 0 : most + 1 - count;
}

// Busy senders may never leave any free, so held values also get half of the room that answers make.
std::size_t HoldKeeper::room_of(const SpooledLease& lease) const {
  const auto credit = credits_.find(lease.terms().segment);
  const std::int64_t earned = credit == credits_.end() ? 0 : std::max<std::int64_t>(credit->second, 0) / 2;
  return std::max(free_room_of(lease), static_cast<std::size_t>(earned));
}

void HoldKeeper::fill_within_room(SpooledLease& lease, std::vector<Fill>& fills, Round first) {
  if (room_of(lease) == 0) return;
  const Round end = first + 1 + room_of(lease) / fills.size();
  for (Fill& fill : fills) fill.reports_end = std::min(fill.reports_end, end);
  SpooledHolds(spool_, lease).fill(fills, [&](SensorId sensor, Round round) {
    report_replaced(round, sensor);
  });
}

// Provisional repeats are confirmed before their rounds are sealed. With a lateness of days, the oldest
// repeats of any sensor stand sooner, to bound the memory.
void HoldKeeper::close_old_repeats(SpooledLease& lease, Instant now) {
  const Holds& holds = lease.holds().values();
  const std::size_t most =
      std::max(min_remembered_reports_each, max_remembered_reports / spool_.leases().size() / holds.size());
  const Round overdue = lease.terms().clock.round_at(sealer_.sealable_before(now));
  const std::size_t room = room_of(lease);
  for (const auto& [sensor, timeline] : holds) {
    Round end = has_extremes(sensor) ? overdue : 0;
    const bool is_large = timeline.size() - timeline.waiting_reports() > most;
    if (is_large) end = std::max(end, timeline.start_of_last(timeline.waiting_reports() + most * 7 / 8));
    end = std::min({end, timeline.next_report(), timeline.next_repeat()});
    const Round first = timeline.repeats().first_from(0);
    const bool frees_a_report = is_large && timeline.start_of_last(timeline.size() - 1) <= end;
    if (first >= end && !frees_a_report) continue;
    if (first >= end || !has_extremes(sensor)) {
      SpooledHolds(spool_, lease).close_before(sensor, end);
    } else if (room > 0) {
      SpooledHolds(spool_, lease).confirm_before(sensor, std::min(end, first + 1 + room / 4 / holds.size()));
    }
  }
}

bool HoldKeeper::has_provisional_repeats(const SpooledLease& lease) const {
  return std::ranges::any_of(lease.holds().values(), [&](const auto& entry) {
    return has_extremes(entry.first) && entry.second.repeats().first_from(0) != no_round;
  });
}

bool HoldKeeper::confirm_before(SpooledLease& lease, Round end) {
  bool is_done = true;
  const Holds& holds = lease.holds().values();
  const std::size_t room = free_room_of(lease);
  for (const auto& [sensor, timeline] : holds) {
    const Round first = timeline.repeats().first_from(0);
    if (first >= end || !has_extremes(sensor) ||
        (lease.terms().heir != 0 && !campus_->sensors[sensor].retired()))
      continue;
    SpooledHolds(spool_, lease)
        .confirm_before(sensor,
                        std::min({end, timeline.repeats().end(), first + 1 + room / 2 / holds.size()}));
    is_done = false;
  }
  return is_done;
}

void HoldKeeper::restate_before(SpooledLease& lease, Round end) {
  const LeaseTerms& terms = lease.terms();
  if (end <= lease.progress().sealed_below || terms.leaving) return;
  Restated& done = restated_[terms.segment];
  if (done.token != terms.token || done.rewinds != lease.rewinds()) done = {terms.token, lease.rewinds()};
  // New repeats go first.
  if (done.below >= end || free_room_of(lease) <= most_unanswered() / 2) return;
  std::vector<SensorId> sensors;
  Round first = end;
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    const Round next = timeline.repeats().first_from(done.below);
    if (next >= end || !has_extremes(sensor)) continue;
    sensors.push_back(sensor);
    first = std::min(first, next);
  }
  done.below = sensors.empty() ? end : std::min(end, first + 1 + free_room_of(lease) / 8 / sensors.size());
  SpooledHolds(spool_, lease).restate(sensors, {first, done.below});
}

bool HoldKeeper::lets_go(const SpooledLease& lease) {
  const auto is_done = [&](const auto& entry) {
    return entry.second.next_repeat() >= last_duty(lease, entry.second);
  };
  return lease.waiting_reports() == 0 &&
         (!lease.terms().binds() || std::ranges::all_of(lease.holds().values(), is_done));
}

std::vector<HeldReading> HoldKeeper::unanswered(const SpooledLease& lease) {
  std::vector<HeldReading> readings;
  for (const auto& [sensor, timeline] : lease.holds().values()) {
    for (const auto& [round, steps] : timeline.unanswered())
      readings.push_back({round, lease.terms().position_of(sensor), steps});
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
