#include "lab/load/scorer.h"

#include "base/assert.h"

namespace grove::load {
namespace {

// A source whose readings wait this much longer than a round has not caught up.
constexpr Micros backlog_wait = second;

}  // namespace

void Scorer::count_offered(Micros due, std::uint64_t readings) {
  if (record_.terms.measures(due)) share_.offered += readings;
}

void Scorer::count_refused(Micros due, std::uint64_t readings, Verdict verdict) {
  refused_ += readings;
  record_.refused[verdict] += readings;
  count_wait(due, readings, never);
}

void Scorer::note_resent(std::uint64_t rounds, Micros now) {
  const std::uint64_t fresh = rounds - std::exchange(resent_rounds_, rounds);
  if (now >= trouble_from()) tally_.exposure.resent += fresh * lane_.sensors.size();
}

bool Scorer::is_backlog(Micros due) const {
  return !board_.absences.empty() && std::max<Micros>(due, 0) < board_.absences[lane_.segment].back_at;
}

// Without faults, bystanders are watched for all of the measured time.
Micros Scorer::trouble_from() const {
  return board_.trouble_from == never ? record_.terms.warm_up : board_.trouble_from;
}

void Scorer::note_catching_up(Micros due, Micros now) {
  if (!tally_.last_fault) return;
  const Micros undone_at = board_.faults[*tally_.last_fault].undone_at;
  const double rounds_per_s = record_.terms.rounds_per_s;
  const Micros round = rounds_per_s > 0 ? static_cast<Micros>(second / rounds_per_s) : 0;
  if (now > undone_at && (due < undone_at || now - due > round + backlog_wait)) {
    record_.catch_ups[*tally_.last_fault] += {now, now};
  }
}

void Scorer::add_to_fingerprints(Round round, const check::Fingerprint& fingerprint, Micros due) {
  GROVE_ASSERT(round >= record_.terms.first_round);
  record_.saved.add(round - record_.terms.first_round, fingerprint, due);
}

void Scorer::count_saved(Micros due, std::uint64_t readings, Micros now) {
  saved_ += readings;
  if (record_.terms.measures(now)) share_.saved += readings;
  count_wait(due, readings, now - due);
  note_catching_up(due, now);
  if (lane_.lateness > 0 || is_backlog(due) || due >= check::max_charted) return;
  const auto index = static_cast<std::size_t>(due / second);
  if (index >= record_.seconds.size()) record_.seconds.resize(index + 1);
  record_.seconds[index].saved += readings;
  record_.seconds[index].total_wait_s += static_cast<double>(readings * (now - due)) / second;
}

void Scorer::count_wait(Micros due, std::uint64_t readings, Micros wait) {
  const bool was_away = is_backlog(due);
  if (was_away) {
    std::atomic<Micros>& saved_at = board_.absences[lane_.segment].backlog_saved_at;
    saved_at = std::max<Micros>(saved_at, wait == never ? never : due + wait);
  }
  const bool late = lane_.lateness > 0 || (was_away && wait != never);
  if (record_.terms.measures(due)) (late ? record_.late_waits : record_.on_time_waits).add(wait, readings);
  if (late) return;
  if (lane_.round_trip && record_.terms.measures(due))
    record_.waits_by_round_trip_ms[*lane_.round_trip / millisecond].add(wait, readings);
  // Readings that were on their way when a fault came count toward it too.
  if (record_.terms.measures(due) && due < board_.trouble_until) {
    (wait < trouble_from() - due ? record_.calm_waits : tally_.exposure.waits).add(wait, readings);
  }
  const std::span faults = board_.faults_so_far();
  for (std::size_t end = faults.size(); end > 0 && due < faults[end - 1].at + fault_window; --end) {
    if (faults[end - 1].segments[lane_.segment]) record_.fault_waits[end - 1].add(wait, readings);
  }
}

}  // namespace grove::load
