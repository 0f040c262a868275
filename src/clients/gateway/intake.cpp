#include "clients/gateway/intake.h"

#include <fmt/format.h>

namespace grove::gateway {
namespace {

// Every seal costs a sync, so rounds without readings are sealed only this often.
constexpr Micros empty_seal_period = 500 * millisecond;

}  // namespace

Intake::Intake(IntakeSettings settings, const std::vector<GatewaySensor>& sensors,
               VerdictReport::Output output, Micros now)
    : settings_(std::move(settings)),
      report_(sensors, settings_.reported, std::move(output)),
      spool_(settings_.spool_folder, sensors,
             [this](Round round, const std::string& sensor, Verdict verdict) {
               report_.add_former_sensor(round, sensor, verdict);
               report_.flush();
             }),
      sealer_(settings_.lateness) {
  const SpoolState& state = spool_.state();
  if (!state.rounds.empty()) {
    sealer_.note_taken(now, state.lease.calendar->start_of(state.rounds.rbegin()->first + 1), 0);
  }
  await_inputs(now);
  spool_.sync(mutex_);
}

void Intake::await_inputs(Micros now) {
  // A broker sends its backlog at once, but an HTTP sender waits for its next flush.
  sealer_.await_backlog(now, settings_.has_http_input ? settings_.lateness : Sealer::backlog_pause);
}

bool Intake::has_room() const {
  const std::scoped_lock lock(mutex_);
  return spool_.state().lease.calendar && !is_full();
}

Intake::Refusals Intake::take(const Batch& batch, Micros now, const InputNote* note) {
  std::unique_lock lock(mutex_);
  const SpoolState& state = spool_.state();
  const Calendar calendar = state.lease.calendar.value_or(Calendar{});
  Refusals refusals;
  report_.add_refusals(batch, {calendar.origin, calendar.period});

  Micros newest = 0;
  Micros newest_overdue = 0;
  for (const auto& [sensor, value, time] : batch.offers) {
    const Round round = calendar.round_at(time);
    std::optional<Verdict> refusal;
    if (time > now + settings_.max_ahead) refusal = Verdict::beyond_horizon;
    if (!refusal && time < calendar.origin) refusal = Verdict::late;
    if (!refusal && round < state.sealed_below) refusal = refusal_in_sealed(round, now);
    if (!refusal && !spool_.add(round, sensor, value.steps)) refusal = Verdict::duplicate;

    if (!refusal) {
      newest = std::max(newest, time);
      if (time < sealer_.overdue_before(now)) newest_overdue = std::max(newest_overdue, time);
      continue;
    }
    report_.add(time < calendar.origin ? std::nullopt : std::optional(round), sensor, *refusal);
    if (*refusal != Verdict::duplicate && refusals.count++ == 0) {
      refusals.first = fmt::format("{}: {}", state.lease.sensors[sensor].name, to_string(*refusal));
    }
  }
  if (newest > 0) sealer_.note_taken(now, calendar.start_of(calendar.round_at(newest) + 1), newest_overdue);
  if (note != nullptr) spool_.add_note(*note);
  report_.flush();
  lock.unlock();
  spool_.sync(mutex_);
  return refusals;
}

// A round that was sealed before its time has a reading of every sensor.
Verdict Intake::refusal_in_sealed(Round round, Micros now) const {
  const SpoolState& state = spool_.state();
  const auto held = state.rounds.find(round);
  const bool is_complete = held == state.rounds.end()
                               ? round >= state.lease.calendar->round_at(sealer_.overdue_before(now))
                               : held->second.readings.size() == state.lease.sensors.size();
  return is_complete ? Verdict::duplicate : Verdict::late;
}

void Intake::await_backlog(Micros now, Micros patience) {
  const std::scoped_lock lock(mutex_);
  sealer_.await_backlog(now, patience);
}

std::vector<std::uint64_t> Intake::receipts() const {
  const std::scoped_lock lock(mutex_);
  return {spool_.state().receipts.begin(), spool_.state().receipts.end()};
}

std::vector<Bytes> Intake::notes(const std::string& input) const {
  const std::scoped_lock lock(mutex_);
  const auto found = spool_.state().notes.find(input);
  return found == spool_.state().notes.end() ? std::vector<Bytes>{} : found->second;
}

Intake::Status Intake::status() const {
  const std::scoped_lock lock(mutex_);
  const SpoolState& state = spool_.state();
  return {report_.counts(), state.reading_count, settings_.max_spooled_readings, state.sealed_below};
}

Lease Intake::lease() const {
  const std::scoped_lock lock(mutex_);
  return spool_.state().lease;
}

Round Intake::answered_below() const {
  const std::scoped_lock lock(mutex_);
  return spool_.state().answered_below;
}

void Intake::note_granted(Calendar calendar, Micros now) {
  std::unique_lock lock(mutex_);
  const Lease& lease = spool_.state().lease;
  if (lease.calendar && lease.calendar != calendar) {
    throw UserError(
        fmt::format("the spool {} was filled for another deployment, whose rounds are not this "
                    "one's. Move it away, or choose another with --spool",
                    settings_.spool_folder.string()));
  }
  if (!lease.calendar) await_inputs(now);
  if (!lease.granted) spool_.note_granted(calendar);
  lock.unlock();
  spool_.sync(mutex_);
}

Intake::SealedRounds Intake::unanswered() const {
  const std::scoped_lock lock(mutex_);
  return held_in({0, spool_.state().sealed_below});
}

Intake::SealedRounds Intake::seal(Micros now, const std::function<bool(Round)>& has_credit) {
  std::unique_lock lock(mutex_);
  const SpoolState& state = spool_.state();
  RoundRange due{state.sealed_below, std::max(state.sealed_below, sealable_below(now))};
  bool readings_are_due = false;
  for (auto held = state.rounds.lower_bound(due.first); held != state.rounds.end(); ++held) {
    // The next round need not wait once every sensor is in it: it could only take duplicates.
    const bool is_complete = held->second.readings.size() == state.lease.sensors.size();
    if (held->first >= due.end + is_complete) break;
    readings_are_due = true;
    if (!has_credit(held->first)) {
      // Credit reaches a round after a gap only once the gap is sealed.
      due.end = held->first;
      break;
    }
    due.end = std::max(due.end, held->first + 1);
  }
  const bool can_wait = !readings_are_due && std::abs(now - last_sealed_at_) < empty_seal_period;
  if (due.empty() || can_wait) return {.end = due.first};
  spool_.seal_below(due.end);
  last_sealed_at_ = now;
  SealedRounds sealed = held_in(due);
  lock.unlock();
  spool_.sync(mutex_);
  return sealed;
}

Round Intake::sealable_below(Micros now) {
  const SpoolState& state = spool_.state();
  const Calendar calendar = *state.lease.calendar;
  if (!is_full()) return calendar.round_at(sealer_.sealable_before(now));

  // The senders that are being turned away hold readings as old as the newest here. Keep those rounds open,
  // and make room from the older half.
  sealer_.restart_waits(now);
  await_inputs(now);
  const Round oldest = state.rounds.begin()->first;
  const Round middle = oldest + (state.rounds.rbegin()->first - oldest) / 2;
  return std::min(middle + 1, calendar.round_at(sealer_.overdue_before(now)));
}

Intake::SealedRounds Intake::held_in(RoundRange rounds) const {
  const auto& all = spool_.state().rounds;
  SealedRounds sealed{.end = rounds.end};
  for (auto held = all.lower_bound(rounds.first); held != all.end() && held->first < rounds.end; ++held) {
    sealed.rounds.emplace_back(held->first, held->second.readings);
  }
  return sealed;
}

void Intake::answer(std::span<const Answer> answers) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [round, sensor, verdict] : answers) {
    const bool in_doubt = verdict != Verdict::saved && round < spool_.state().lease.doubtful_below;
    report_.add(round, sensor, in_doubt ? Verdict::expired : verdict);
    spool_.count_answer(round);
  }
  report_.flush();
}

void Intake::close(bool token_is_spent) {
  std::unique_lock lock(mutex_);
  if (token_is_spent) spool_.renew_token();
  lock.unlock();
  spool_.sync(mutex_);
}

}  // namespace grove::gateway
