#include "lab/load/verdict_book.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/assert.h"

namespace grove::load {
namespace {

// A source whose readings wait longer than this has not caught up.
constexpr Micros backlog_wait = second;

}  // namespace

VerdictBook::VerdictBook(const Lane& lane, const LoadOptions& options, unsigned life, const Board& board,
                         check::LoadRecord& record, SegmentTally& tally)
    : lane_(lane),
      readings_(lane.sensors, options, life),
      recomputed_(readings_),
      board_(board),
      record_(record),
      share_(record.buildings[lane.building]),
      tally_(tally),
      answered_below_(lane.sensors.size()) {}

void VerdictBook::take_over_from(const VerdictBook& predecessor) {
  // The successor may meet the rounds of a source that its predecessor is still taking over from.
  if (const auto& earlier = predecessor.contested_below_) {
    *predecessor.taken_below_ = std::max(*predecessor.taken_below_, *earlier);
  }
  contested_below_ = predecessor.taken_below_;
}

std::span<const std::uint64_t> VerdictBook::prepare(Round round) {
  prepared_ = readings_.make(round);
  return readings_.values();
}

void VerdictBook::on_submitted(Round round, Micros due, std::optional<Verdict> refusal, Micros lead) {
  const auto readings = static_cast<std::uint32_t>(prepared_.readings);
  if (record_.terms.measures(due)) share_.offered += readings;
  if (refusal) {
    count_refused(round, due, readings, *refusal);
    return;
  }
  add_to_fingerprints(round, prepared_, due + lead);
  *taken_below_ = std::max(*taken_below_, round + 1);
  record_.end_round = std::max(record_.end_round, round + 1);
  if (readings > 0) rows_.push_back({round, due, readings, readings});
}

// Calls visit(row, first sensor, end sensor) for each run of sensors that stand at the same round.
template <class Visit>
void VerdictBook::for_each_unanswered(const Rectangle& readings, Visit visit) {
  for (std::uint32_t first = readings.first_sensor, end = first; first < readings.end_sensor; first = end) {
    Round reached = answered_below_[first];
    while (end < readings.end_sensor && answered_below_[end] == reached) ++end;
    auto row = std::ranges::lower_bound(rows_, std::max(reached, readings.rounds.first), {}, &Row::round);
    for (; row != rows_.end() && row->round < readings.rounds.end; ++row) {
      visit(*row, first, end);
      reached = row->round + 1;
    }
    std::fill(answered_below_.begin() + first, answered_below_.begin() + end, reached);
  }
}

void VerdictBook::on_verdicts(const Rectangle& readings, Verdict verdict, Micros now) {
  if (readings.rounds.empty()) return;
  for (std::uint32_t sensor = readings.first_sensor; sensor < readings.end_sensor; ++sensor) {
    if (readings.rounds.first >= answered_below_.at(sensor)) continue;
    record_.problems.add(fmt::format("sensor {} heard {} for round {} after a verdict for round {}",
                                     lane_.sensors[sensor].id, to_string(verdict), readings.rounds.first,
                                     answered_below_[sensor] - 1));
    break;
  }
  // At full speed many rows are due together, and are counted together.
  Micros due = 0;
  std::uint64_t saved = 0;
  const auto count_those_due = [&] {
    if (saved > 0) count_saved(due, std::exchange(saved, 0), now);
  };
  for_each_unanswered(readings, [&](Row& row, std::uint32_t first, std::uint32_t end) {
    if (row.due != due) count_those_due();
    due = row.due;
    if (verdict == Verdict::saved && end - first == lane_.sensors.size()) [[likely]] {
      row.unanswered = 0;
      saved += row.readings;
      return;
    }
    const check::Fingerprint part = recompute(row.round, first, end);
    row.unanswered -= part.readings;
    if (verdict == Verdict::saved) {
      saved += part.readings;
    } else {
      add_to_fingerprints(row.round, -part);
      count_refused(row.round, row.due, part.readings, verdict);
    }
  });
  count_those_due();
  while (!rows_.empty() && rows_.front().unanswered == 0) rows_.pop_front();
}

void VerdictBook::on_successor_saved(const Rectangle& readings) {
  for_each_unanswered(readings, [&](const Row& row, std::uint32_t first, std::uint32_t end) {
    add_to_fingerprints(row.round, -recompute(row.round, first, end));
  });
}

void VerdictBook::note_resent(std::uint64_t rounds, Micros now) {
  const std::uint64_t fresh = rounds - std::exchange(resent_rounds_, rounds);
  if (now >= trouble_from()) tally_.exposure.resent += fresh * lane_.sensors.size();
}

// Without faults, bystanders are watched for all of the measured time.
Micros VerdictBook::trouble_from() const {
  return board_.trouble_from == never ? record_.terms.warm_up : board_.trouble_from;
}

void VerdictBook::note_catching_up(Micros due, Micros now) {
  if (!tally_.last_fault) return;
  const Micros undone_at = board_.faults[*tally_.last_fault].undone_at;
  if (now > undone_at && (due < undone_at || now - due > backlog_wait)) {
    record_.catch_ups[*tally_.last_fault] += {now, now};
  }
}

void VerdictBook::close() {
  if (rows_.empty()) return;
  std::uint64_t unanswered = 0;
  for (const Row& row : rows_) {
    unanswered += row.unanswered;
    count_wait(row.due, row.unanswered, never);
  }
  record_.problems.add(fmt::format("{} readings of the source of sensor {} had no verdict, from round {} on",
                                   unanswered, lane_.sensors.front().id, rows_.front().round));
  rows_.clear();
}

std::optional<Round> VerdictBook::oldest_unanswered() const {
  return rows_.empty() ? std::nullopt : std::optional(rows_.front().round);
}

check::Fingerprint VerdictBook::recompute(Round round, std::uint32_t first_sensor, std::uint32_t end_sensor) {
  recomputed_.make(round);
  return recomputed_.fingerprint_of(first_sensor, end_sensor);
}

void VerdictBook::add_to_fingerprints(Round round, const check::Fingerprint& fingerprint, Micros due) {
  GROVE_ASSERT(round >= record_.terms.first_round);
  record_.saved.add(round - record_.terms.first_round, fingerprint, due);
}

void VerdictBook::count_saved(Micros due, std::uint64_t readings, Micros now) {
  saved_ += readings;
  has_saved_ = true;
  if (record_.terms.measures(now)) share_.saved += readings;
  count_wait(due, readings, now - due);
  note_catching_up(due, now);
  if (lane_.lateness > 0 || due >= check::max_charted) return;
  const auto index = static_cast<std::size_t>(due / second);
  if (index >= record_.seconds.size()) record_.seconds.resize(index + 1);
  record_.seconds[index].saved += readings;
  record_.seconds[index].total_wait_s += static_cast<double>(readings * (now - due)) / second;
}

void VerdictBook::count_refused(Round round, Micros due, std::uint64_t readings, Verdict verdict) {
  if (readings == 0) return;
  // A successor starts with rounds that its predecessor has reported, and some of them are final. Once it has
  // filled a hole between those, none after it can have been final.
  const bool was_reported = verdict == Verdict::already_reported || (verdict == Verdict::late && !has_saved_);
  if (was_reported ? contested_below_ && round < *contested_below_
                   : verdict == Verdict::fenced && fence_expected_) {
    record_.contested += readings;
    return;
  }
  refused_ += readings;
  record_.refused[verdict] += readings;
  count_wait(due, readings, never);
}

void VerdictBook::count_wait(Micros due, std::uint64_t readings, Micros wait) {
  const bool late = lane_.lateness > 0;
  if (record_.terms.measures(due)) (late ? record_.late_waits : record_.on_time_waits).add(wait, readings);
  if (late) return;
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
