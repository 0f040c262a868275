#include "gateway/admission/hold_keeper.h"

#include "gateway/admission/poll_period.h"
#include "gateway/admission/scales.h"
#include "model/moments/supplement.h"

namespace grove::gateway {
namespace {

using Earlier = HoldTimeline::Earlier;
using End = HoldTimeline::End;

// Each may add two runs of repeats, and the collector must not have to settle a run that can still change.
constexpr std::size_t reports_per_step = max_open_repeats / 16;

HoldTimeline::Moment moment_of(const RoundClock& clock, Micros unix_time) {
  return {clock.round_at(unix_time), std::max<Micros>(unix_time - clock.origin_unix, 0) % clock.period};
}

RoundRange within(RoundRange rounds, RoundRange limits) {
  return {std::max(rounds.first, limits.first), std::min(rounds.end, limits.end)};
}

// The collector may not have been told of it yet.
bool has_value_in(const HoldTimeline& timeline, Round round) {
  bool has = timeline.waits_for(round);
  timeline.for_each_run({round, round + 1},
                        [&](RoundRange, std::uint64_t steps) { has |= steps != no_reading; });
  return has;
}

// The end of the repeats that stand from this round on, which is that round if it has none.
Round end_of_repeats(const HoldTimeline& timeline, Round round) {
  Round end = round;
  timeline.for_each_run({round, no_round}, [&](RoundRange run, std::uint64_t steps) {
    if (run.first == round && steps != no_reading) end = run.end;
  });
  return end;
}

// A lease keeps the repeats that a late value has ended until the next review.
bool has_repeat(const Spool::SeatRef* seat, Round round) {
  return seat != nullptr && seat->lease->repeats_of(seat->position).at(round) != no_reading;
}

// What must still end the values before it, though the timeline goes by this end's arrival alone: a bad value
// that may be late, and those that a birth makes it forget.
std::set<HoldTimeline::Moment> faults_passed_over(const HoldTimeline& timeline, const End& end) {
  if (end.kind == End::Kind::stamped && timeline.end_by_lost(end.at) == End::Kind::past) return {end.at};
  std::set<HoldTimeline::Moment> faults;
  if (end.kind != End::Kind::restart) return faults;
  for (const auto& [first, last] : timeline.faults()) {
    if (last.round >= timeline.open_from() && last.round <= end.arrival) faults.insert({first, last});
  }
  return faults;
}

auto present_of(const HoldTimeline& timeline) {
  return timeline.is_live() ? std::optional(timeline.present()) : std::nullopt;
}

}  // namespace

HoldKeeper::HoldKeeper(Spool& spool, const Sealer& sealer, VerdictReport& report)
    : spool_(spool), sealer_(sealer), report_(report) {
  for (const auto& [sensor, held] : spool.holds()) {
    note_change(sensor, 0);
    watched_.insert(sensor);
    for (const Spool::SeatRef seat : spool.seats_of(sensor)) note_taken_back(seat, {0, no_round});
  }
}

const HoldTimeline* HoldKeeper::timeline_of(SensorNumber sensor) const {
  const auto found = spool_.holds().find(sensor);
  return found == spool_.holds().end() ? nullptr : &found->second.timeline;
}

Round HoldKeeper::open_from(SensorNumber sensor) const {
  const HoldTimeline* const timeline = timeline_of(sensor);
  Round round = 0;
  for (const auto& [lease, position] : spool_.seats_of(sensor)) {
    const RoundRange open = lease->open_rounds(position);
    round = std::min(open.first, open.end);
    if (!open.empty()) break;
  }
  return std::max(round, timeline != nullptr ? timeline->open_from() : 0);
}

bool HoldKeeper::may_repeat_in(SensorNumber sensor, Round round) const {
  const HoldTimeline* const timeline = timeline_of(sensor);
  if (timeline == nullptr) return false;
  return round < timeline->values_end() || has_repeat(spool_.seat_for(sensor, round), round);
}

Round HoldKeeper::taken_end(SensorNumber sensor) const {
  const HoldTimeline* const timeline = timeline_of(sensor);
  Round end = timeline != nullptr ? timeline->reports_end() : 0;
  for (const auto& [lease, position] : spool_.seats_of(sensor)) {
    const RoundRange open = lease->open_rounds(position);
    end = std::max({end, lease->filled_end(position), std::min(open.first, open.end)});
  }
  return end;
}

const HoldTimeline& HoldKeeper::prepare(SensorNumber sensor) {
  if (timeline_of(sensor) == nullptr) {
    Round filled_end = 0;
    for (const auto& [lease, position] : spool_.seats_of(sensor))
      filled_end = std::max(filled_end, lease->filled_end(position));
    spool_.hold(sensor, HeldSensor::Begun{filled_end});
  }
  const HoldTimeline& timeline = *timeline_of(sensor);
  if (const Round round = open_from(sensor); round > timeline.open_from())
    spool_.hold(sensor, HeldSensor::Closed{round});
  return timeline;
}

void HoldKeeper::note_change(SensorNumber sensor, Round from) {
  Chore& chore = chores_[sensor];
  chore.changed = {std::min(chore.changed.first, from), no_round};
  schedule(sensor, chore, 0);
}

void HoldKeeper::note_taken_back(Spool::SeatRef seat, RoundRange rounds) {
  const Round shown_below = std::max(seat.lease->progress().repeated_below, seat.lease->receipts_end());
  const RoundRange shown = within(rounds, {0, shown_below});
  if (shown.empty()) return;
  Round& below = chores_[spool_.number_of(seat.id())].taken_back_below;
  below = std::max(below, shown.end);
}

void HoldKeeper::schedule(SensorNumber sensor, Chore& chore, Round due) {
  if (chore.due == due) return;
  due_.erase({std::exchange(chore.due, due), sensor});
  if (due != no_round) due_.emplace(due, sensor);
}

HoldKeeper::Taken HoldKeeper::take(SensorId sensor, Micros hold, const Batch::Offer& offer, Instant now,
                                   std::uint64_t serial) {
  return place(sensor, hold, offer, now, serial, Earlier::keeps_round);
}

HoldKeeper::Taken HoldKeeper::place(SensorId sensor, Micros hold, const Batch::Offer& offer, Instant now,
                                    std::uint64_t serial, Earlier earlier) {
  const SensorNumber number = spool_.number_of(sensor);
  const HoldTimeline& timeline = prepare(number);
  follow_interruptions(now);
  if (sealer_.was_frozen(now)) end_at_next_poll(number, watched_time(number));
  watched_.insert(number);
  revocable_.erase(number);
  HeldValue held = HeldValue::of(moment_of(clock(), offer.unix_time), offer.value.steps,
                                 std::max<Micros>(hold, 1), clock().period);
  const Round round = held.at.round;
  const Spool::SeatRef* const seat = spool_.seat_for(number, round);
  if (seat != nullptr) held.stale_from = std::min(held.stale_from, first_gap_after(*seat));
  // A reading without a hold has outdated it, so it takes only the place of an older value's repeats.
  if (round < spool_.holds().at(number).held_from) {
    const bool takes_repeat = has_repeat(seat, round) && !seat->lease->is_filled(round, seat->position);
    held.stale_from = std::min(held.stale_from,
                               std::max(end_of_repeats(timeline, round), takes_repeat ? round + 1 : round));
    if (held.stale_from == round)
      return has_value_in(timeline, round) ? Taken{false, Verdict::duplicate} : Taken{.is_plain = true};
  }
  if (hold == 0 &&
      (timeline.waits_for(round) || (seat != nullptr && seat->lease->is_filled(round, seat->position))))
    return {false, Verdict::duplicate};

  const Campus& campus = *spool_.campus();
  // A value of another metric cannot count in this round, so it must not displace one that can.
  const bool has_cell = seat != nullptr &&
                        !rescaled(held.steps, campus.metric_of(sensor), campus.metric_of(seat->id())).refusal;
  // A reading without a hold has only its own round, and its sender must hear if that is closed.
  if (hold == 0 && (!has_cell || round < seat->lease->progress().sealed_below)) return {.is_plain = true};
  if (!has_cell && seat != nullptr && timeline.waits_for(round)) return {false, Verdict::duplicate};
  const HeldSensor::Value value{held, campus.series[campus.sensors[sensor].series].metric};
  const auto before = present_of(timeline);
  const bool follows = earlier == Earlier::keeps_round && seat != nullptr && timeline.waits_for(round) &&
                       steps_in(*seat, number, timeline.first_value_of(round)) != no_reading;
  const HoldTimeline::Outcome outcome =
      follows ? spool_.hold(number, HeldSensor::Follower{value}) : spool_.hold(number, value);
  if (present_of(timeline) != before) chores_[number].present_serial = serial;
  note_change(number, round);
  if (outcome == HoldTimeline::Outcome::duplicate) return {false, Verdict::duplicate};
  if (outcome == HoldTimeline::Outcome::closed) return {.is_plain = true};
  if (outcome == HoldTimeline::Outcome::replaces) report_replaced(round, sensor);
  const bool is_surprise = seat != nullptr && round < seat->lease->progress().repeated_below &&
                           seat->lease->repeats_of(seat->position).at(round) != no_reading;
  chores_[number].delay.note(sealer_.present(now) - offer.unix_time, is_surprise, now.steady);
  return {};
}

Round HoldKeeper::first_gap_after(Spool::SeatRef seat) const {
  Round end = seat.seat().rounds.end;
  for (const Spool::SeatRef next : spool_.seats_of(spool_.number_of(seat.id()))) {
    if (next.seat().rounds.first > end) return end;
    end = std::max(end, next.seat().rounds.end);
  }
  return no_round;
}

Micros HoldKeeper::present_time(SensorNumber sensor) const {
  const HoldTimeline::Moment at = timeline_of(sensor)->present().first;
  return clock().start_of(at.round) + at.offset;
}

// Within one term, a poll's answer may be older than a value that has overtaken it.
bool HoldKeeper::is_misdated(SensorNumber sensor, const Batch& batch, Micros unix_time) {
  if (timeline_of(sensor) == nullptr) return false;
  const std::uint64_t serial = chores_[sensor].present_serial;
  return serial <= batch.serial() && present_time(sensor) > (serial == 0 ? unix_time : batch.arrival());
}

Micros HoldKeeper::time_by_arrival(SensorNumber sensor, const Batch& batch, Micros unix_time, Instant now) {
  if (!is_misdated(sensor, batch, unix_time)) return unix_time;
  const Micros time = unix_time + std::max<Micros>(sealer_.latest_arrival(now) - now.unix_time, 0);
  const Micros present = present_time(sensor);
  return clock().round_at(time) < clock().round_at(present) ? time : std::max(time, present + 1);
}

HoldKeeper::Taken HoldKeeper::take_as_newest(SensorId sensor, Micros hold, const Batch::Offer& offer,
                                             const Batch& batch, Instant now) {
  const SensorNumber number = spool_.number_of(sensor);
  // The earlier values of its round may have waited at a broker for hours, so none of them keeps that round.
  const auto displace = [&] { return place(sensor, hold, offer, now, batch.serial(), Earlier::gives_way); };
  if (!is_misdated(number, batch, offer.unix_time) || offer.unix_time > present_time(number))
    return displace();
  const Round round = clock().round_at(offer.unix_time);
  spool_.hold(number, End{.kind = End::Kind::restart, .arrival = round});
  const Taken taken = displace();
  // Its round has a value by the other clock. What is refused must not be repeated.
  if (taken.refusal || taken.is_plain) stop_at(number, round);
  return taken;
}

bool HoldKeeper::has_present_stamp(SensorNumber sensor, Micros unix_time) const {
  const HoldTimeline* const timeline = timeline_of(sensor);
  return timeline != nullptr && !timeline->awaits_state() && present_time(sensor) == unix_time;
}

bool HoldKeeper::precedes_end(SensorId sensor, const Batch::Offer& offer) const {
  const HeldSensor& own = spool_.holds().at(spool_.number_of(sensor));
  const auto [at, held] = own.timeline.present();
  if (own.timeline.is_live() || held == no_reading) return false;
  const Campus& campus = *spool_.campus();
  const auto equals = [](const ParsedValue& value, std::uint64_t steps) {
    return !value.refusal && value.steps == steps;
  };
  const Metric& then = campus.metrics[own.metric_of(held)];
  const std::uint64_t steps = HeldSensor::steps_of(held);
  // Either scale may be the coarser.
  return own.timeline.faults().upper_bound(at) != own.timeline.faults().end() ||
         equals(rescaled(steps, then, campus.metric_of(sensor)), offer.value.steps) ||
         equals(rescaled(offer.value.steps, campus.metric_of(sensor), then), steps);
}

Round HoldKeeper::held_from(SensorNumber sensor) {
  prepare(sensor);
  return spool_.holds().at(sensor).held_from;
}

// A clock that is far behind would end values before their own times.
Round HoldKeeper::arrival_of(const Batch::HoldEnd& end, Round reports_end, Micros horizon,
                             Instant now) const {
  const bool precedes_value = clock().round_at(end.arrival) + 1 < reports_end;
  const Micros own_time = end.arrival + (precedes_value ? sealer_.clock_lag(now) : 0);
  const Micros latest = sealer_.latest_arrival(now);
  // No value is taken this early, so the clock was wrong even if nothing else shows that.
  const auto is_impossible = [&](Micros time) {
    return precedes_value && time + max_credible_lead < clock().start_of(reports_end - 1);
  };
  if (!sealer_.has_heard_collector() && is_impossible(end.arrival))
    return std::max(clock().round_at(latest), reports_end);
  if (is_impossible(own_time)) return clock().round_at(latest);
  // On a slow link the collector's time is old, and a birth would end values that are only just before it.
  const bool is_timely_birth = end.kind == End::Kind::restart && own_time <= horizon;
  return clock().round_at(is_timely_birth ? own_time : std::min(own_time, latest));
}

void HoldKeeper::end(SensorNumber sensor, const Batch::HoldEnd& end, Micros horizon, Instant now,
                     std::uint64_t serial) {
  if (!end.is_revocable) revocable_.erase(sensor);
  if (spool_.seats_of(sensor).empty()) return;
  // A time from a wrong clock says nothing.
  const bool is_unstamped = end.kind == End::Kind::stamped && end.unix_time > horizon;
  const HoldTimeline* const timeline = timeline_of(sensor);
  End event{is_unstamped ? End::Kind::unstamped : end.kind, moment_of(clock(), end.unix_time),
            arrival_of(end, timeline != nullptr ? timeline->reports_end() : 0, horizon, now)};
  if (event.only_announces() && (timeline == nullptr || timeline->is_live())) return;
  const auto present = present_of(prepare(sensor));
  // The newest value has overtaken it, whether or not something else has ended that since.
  if ((event.kind == End::Kind::stamped || event.kind == End::Kind::unstamped) &&
      event.at < timeline_of(sensor)->present().first && serial < chores_[sensor].present_serial)
    event.kind = End::Kind::past;
  const std::set<HoldTimeline::Moment> earlier = faults_passed_over(*timeline_of(sensor), event);
  const Round values_end = timeline_of(sensor)->values_end();
  spool_.hold(sensor, event);
  if (end.is_revocable && present)
    revocable_[sensor] = {end.arrival, {timeline_of(sensor)->values_end(), values_end}};
  // Those before a birth have ended what they had to. A value that followed one may have its very time.
  const Round earliest = event.kind == End::Kind::restart ? no_round : 0;
  for (const HoldTimeline::Moment at : earlier)
    spool_.hold(sensor, End{.kind = End::Kind::past, .at = at, .earliest = earliest});
  note_change(sensor, std::min(event.at.round, event.arrival));
}

void HoldKeeper::revoke_end(SensorId sensor, Micros arrival, const ParsedValue& value) {
  const SensorNumber number = spool_.number_of(sensor);
  const auto end = revocable_.extract(number);
  if (!end || end.mapped().arrival != arrival || timeline_of(number) == nullptr || value.refusal) return;
  const RoundRange repeats = end.mapped().repeats;
  const HeldSensor& own = spool_.holds().at(number);
  const auto [at, held] = own.timeline.present();
  const Campus& campus = *spool_.campus();
  const MetricId metric = campus.series[campus.sensors[sensor].series].metric;
  // last_report_before() gives 0 for no report too.
  const bool has_own_report = at.round > 0 ? own.timeline.last_report_before(at.round + 1) == at.round
                                           : own.timeline.has_report_in(0);
  if (repeats.empty() || own.timeline.is_live() || !has_own_report ||
      own.timeline.value_of(at.round) != held || HeldSensor::steps_of(held) != value.steps ||
      own.metric_of(held) != metric)
    return;
  // The value is good again from the round of its end. That renews its hold, so it is given only the rest.
  stop_at(number, repeats.first);
  spool_.hold(number, End{End::Kind::before_current, {repeats.first, 0}, repeats.first});
  spool_.hold(number, HeldSensor::Value{{at, value.steps, at.round + (repeats.end - repeats.first)}, metric});
}

std::optional<End::Kind> HoldKeeper::end_by_refused(SensorNumber sensor, Micros unix_time) const {
  const HoldTimeline* const timeline = timeline_of(sensor);
  return timeline == nullptr ? std::nullopt : timeline->end_by_lost(moment_of(clock(), unix_time));
}

void HoldKeeper::stop(SensorNumber sensor, Instant now) {
  revocable_.erase(sensor);
  if (timeline_of(sensor)->is_live()) stop_at(sensor, clock().round_at(sealer_.present(now)));
}

void HoldKeeper::stop_at(SensorNumber sensor, Round round) {
  if (timeline_of(sensor) == nullptr) return;
  revocable_.erase(sensor);
  // The device has not died, so a late value must not pass for its return with a clock that is behind.
  spool_.hold(sensor, End{.kind = End::Kind::stamped, .arrival = round});
  note_change(sensor, round);
}

HoldKeeper::PollPeriods HoldKeeper::poll_periods() const {
  PollPeriods periods;
  for (const auto& [sensor, held] : spool_.holds()) {
    if (const std::optional<Micros> period = period_of(sensor)) periods.emplace(sensor, *period);
  }
  return periods;
}

void HoldKeeper::follow_edit(const PollPeriods& former, std::span<const SensorId> sensors) {
  for (const SensorId sensor : sensors) {
    const SensorNumber number = spool_.number_of(sensor);
    const auto known = former.find(number);
    if (unpolled_.erase(number) == 0 && known == former.end()) continue;
    const std::optional<Micros> period = poll_period(*spool_.campus(), sensor);
    if (known != former.end() && period != known->second) end_at_next_poll(number, known->second);
    if (!period) unpolled_.insert(number);
  }
}

void HoldKeeper::note_polled(SensorId sensor, Micros unix_time) {
  const SensorNumber number = spool_.number_of(sensor);
  if (unpolled_.contains(number)) return end_at_next_poll(number, clock().period);
  if (unix_time >= interrupted_until_) return;
  const std::optional<Micros> period = poll_period(*spool_.campus(), sensor);
  if (period && unix_time + *period < interrupted_until_) end_at_next_poll(number, period);
}

void HoldKeeper::follow_interruptions(Instant now) {
  interrupted_until_ = std::min(interrupted_until_, now.unix_time);  // The clock may have been set back.
  if (std::exchange(interruptions_, sealer_.interruptions()) == sealer_.interruptions()) return;
  interrupted_until_ = now.unix_time;
  for (const SensorNumber sensor : std::exchange(watched_, {}))
    end_at_next_poll(sensor, watched_time(sensor));
}

std::optional<Micros> HoldKeeper::period_of(SensorNumber sensor) const {
  if (spool_.seats_of(sensor).empty()) return std::nullopt;
  return poll_period(*spool_.campus(), spool_.seats_of(sensor).back().id());
}

// A subscription watches a value only until the interruption, and its device may have been polled instead.
std::optional<Micros> HoldKeeper::watched_time(SensorNumber sensor) const {
  const std::optional<Micros> period = period_of(sensor);
  if (!period || timeline_of(sensor) == nullptr) return period;
  const Spool::SeatRef seat = spool_.seats_of(sensor).back();
  if (!is_subscribed(*spool_.campus(), seat.id())) return period;
  const Micros repeated = clock().start_of(seat.lease->progress().repeated_below) - present_time(sensor);
  return std::min(*period, std::max(repeated, bacnet::longest_unsubscribed_period));
}

void HoldKeeper::end_at_next_poll(SensorNumber sensor, std::optional<Micros> period) {
  const HoldTimeline* const timeline = timeline_of(sensor);
  if (timeline == nullptr || !timeline->is_live() || !period) return;
  const HoldTimeline::Moment due = moment_of(clock(), present_time(sensor) + *period);
  // This kind spares newer values, even those from before that time.
  spool_.hold(sensor, End{.kind = End::Kind::past, .at = due});
  note_change(sensor, due.round);
}

Micros HoldKeeper::tend(Instant now) {
  follow_interruptions(now);
  if (due_.empty()) return never;
  const Micros ended_before = sealer_.ended_before(now);
  const Round ended = clock().round_at(ended_before);
  while (!due_.empty() && due_.begin()->first <= ended) review(due_.begin()->second, ended, now);
  return due_.empty() ? never : now.steady + clock().start_of(due_.begin()->first) - ended_before;
}

void HoldKeeper::follow_seats(SensorNumber sensor, bool is_leaving, Instant now) {
  if (timeline_of(sensor) == nullptr) return;
  note_change(sensor, 0);
  review(sensor, is_leaving ? no_round : clock().round_at(sealer_.ended_before(now)), now);
}

void HoldKeeper::review(SensorNumber sensor, Round ended, Instant now) {
  Chore& chore = chores_[sensor];
  untold_.erase({chore.untold_from, sensor});
  if (spool_.seats_of(sensor).empty() || timeline_of(sensor) == nullptr) {
    schedule(sensor, chore, no_round);
    chores_.erase(sensor);
    refuse_displaced(sensor);
    spool_.hold(sensor, HeldSensor::Dropped{});
    return;
  }
  const HoldTimeline& timeline = prepare(sensor);
  while (!count_some_reports(sensor, chore, ended)) {
    retell(sensor, {chore.changed.first, timeline.next_report()}, no_round);
    chore.changed.first = timeline.next_report();
    bound_repeats(sensor);
  }
  const Round next_report = timeline.next_report();
  Round due = next_report == no_round ? no_round : next_report + 1;

  // A sensor that reports in every round is not repeated until it fails to, so its values travel in rows.
  const Micros overdue_after = sealer_.present(now) - sealer_.overdue_before(now) - second;
  const Round patience =
      std::max<Micros>(std::min(chore.delay.delay(now.steady), overdue_after), 0) / clock().period;
  const Round next_is_missed = chore.reports_before + 1 + patience;
  chore.is_dense &= ended < next_is_missed;
  if (chore.is_dense) due = std::min(due, next_is_missed);
  const Round withheld_from = chore.is_dense ? chore.reports_before : no_round;

  // What follows a report that waits is told along with it.
  retell(sensor, {chore.changed.first, next_report}, std::min(withheld_from, next_report));
  chore.untold_from = chore.changed.first = std::min(withheld_from, next_report);
  if (chore.untold_from != no_round) untold_.emplace(chore.untold_from, sensor);
  schedule(sensor, chore, due);
  bound_repeats(sensor);
  refuse_displaced(sensor);
}

bool HoldKeeper::count_some_reports(SensorNumber sensor, Chore& chore, Round end) {
  const HoldTimeline& timeline = *timeline_of(sensor);
  for (std::size_t left = reports_per_step; left > 0 && timeline.next_report() < end; --left) {
    const Round round = timeline.next_report();
    // In the place of a planned repeat, an early report would keep the seat from ending before it.
    if (const Spool::SeatRef* const seat = end == no_round ? spool_.seat_for(sensor, round) : nullptr;
        seat != nullptr && !timeline.is_live() && !seat->lease->is_filled(round, seat->position) &&
        round >= std::max(seat->lease->progress().repeated_below, seat->lease->receipts_end()))
      tell(*seat, {round, round + 1}, no_reading);
    // The timeline forgets the rounds of a sensor that reports in each only once they have their verdicts.
    if (!timeline.unanswered().empty()) refuse_if_displaced(sensor, timeline.last_report_before(round));
    const bool has_cell = count_report(sensor, round, timeline.first_value_of(round));
    if (!has_cell && timeline.is_followed(round)) report_replaced(round, spool_.seats_of(sensor).back().id());
    spool_.hold(sensor, HeldSensor::Counted{has_cell});
    if (round < chore.reports_before) continue;
    chore.is_dense = has_cell && round == chore.reports_before;
    chore.reports_before = round + 1;
  }
  return timeline.next_report() >= end;
}

// In the place of a repeat it goes as one, so that no preview shows both or neither.
bool HoldKeeper::count_report(SensorNumber sensor, Round round, std::uint64_t held) {
  const Spool::SeatRef* const seat = spool_.seat_for(sensor, round);
  if (seat == nullptr || round < seat->lease->progress().sealed_below) return false;
  const auto [lease, position] = *seat;
  const std::uint64_t steps = steps_in(*seat, sensor, held);
  if (steps == no_reading || lease->is_filled(round, position)) return false;
  const bool is_repeated = lease->repeats_of(position).at(round) != no_reading;
  if (!is_repeated && round >= chores_[sensor].taken_back_below) return spool_.add(*seat, round, steps);
  spool_.fill(*seat, round);
  const HoldTimeline& timeline = *timeline_of(sensor);
  const bool lasts = is_repeated && !timeline.is_followed(round);
  tell(*seat, {round, std::max(round + 1, lasts ? timeline.repeats_of(round).end : 0)}, steps);
  spool_.add(*lease, {{round, round + 1}, steps, position, Addition::Kind::receipt});
  return true;
}

void HoldKeeper::retell(SensorNumber sensor, RoundRange rounds, Round withheld_from) {
  for (const Spool::SeatRef seat : spool_.seats_of(sensor)) {
    const RoundRange open = within(rounds, seat.lease->open_rounds(seat.position));
    timeline_of(sensor)->for_each_run(open, [&](RoundRange run, std::uint64_t held) {
      tell(seat, within(run, {0, withheld_from}), steps_in(seat, sensor, held));
      tell(seat, within(run, {withheld_from, no_round}), no_reading);
    });
    const RoundRange past_end =
        seat.lease->repeats_of(seat.position).differing({seat.seat().rounds.end, no_round}, no_reading);
    if (!past_end.empty())
      spool_.add(*seat.lease, {past_end, no_reading, seat.position, Addition::Kind::repeat});
  }
}

void HoldKeeper::tell(Spool::SeatRef seat, RoundRange rounds, std::uint64_t steps) {
  rounds = within(rounds, seat.lease->open_rounds(seat.position));
  if (rounds.empty()) return;
  seat.seat().taken.for_each_gap_in(rounds, [&](RoundRange free) {
    const RoundRange wrong = seat.lease->repeats_of(seat.position).differing(free, steps);
    if (wrong.empty()) return;
    spool_.add(*seat.lease, {wrong, steps, seat.position, Addition::Kind::repeat});
    if (steps == no_reading) note_taken_back(seat, wrong);
  });
}

// With a long lateness the oldest repeats stand sooner, which bounds the memory here and at the collector.
void HoldKeeper::bound_repeats(SensorNumber sensor) {
  constexpr std::size_t most = max_open_repeats / 2;
  for (const Spool::SeatRef seat : spool_.seats_of(sensor)) {
    const RepeatRuns& runs = seat.lease->repeats_of(seat.position);
    if (runs.size() <= most) continue;
    const Round below =
        std::min(runs.end_of_first(runs.size() - most * 7 / 8), timeline_of(sensor)->next_report());
    for (const Spool::SeatRef each : spool_.seats_of(sensor)) settle(each, below);
    spool_.settle_early(seat, below);
    spool_.hold(sensor, HeldSensor::Closed{below});
  }
}

std::uint64_t HoldKeeper::steps_in(Spool::SeatRef seat, SensorNumber sensor, std::uint64_t held) const {
  if (held == no_reading) return no_reading;
  const Campus& campus = *spool_.campus();
  const Metric& metric = campus.metrics[spool_.holds().at(sensor).metric_of(held)];
  const ParsedValue value = rescaled(HeldSensor::steps_of(held), metric, campus.metric_of(seat.id()));
  return value.refusal ? no_reading : value.steps;
}

}  // namespace grove::gateway
