#include "lab/load/verdict_book.h"

#include <fmt/core.h>

#include <algorithm>

namespace grove::load {

VerdictBook::VerdictBook(const Lane& lane, const LoadOptions& options, unsigned life, const Board& board,
                         check::LoadRecord& record, SegmentTally& tally)
    : lane_(lane),
      readings_(lane.sensors, options, life),
      recomputed_(readings_),
      record_(record),
      scorer_(lane, board, record, tally),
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
  scorer_.count_offered(due, readings);
  if (refusal) {
    count_refused(round, due, readings, *refusal);
    return;
  }
  scorer_.add_to_fingerprints(round, prepared_, due + lead);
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
    has_saved_ |= saved > 0;
    if (saved > 0) scorer_.count_saved(due, std::exchange(saved, 0), now);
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
      scorer_.add_to_fingerprints(row.round, -part);
      count_refused(row.round, row.due, part.readings, verdict);
    }
  });
  count_those_due();
  while (!rows_.empty() && rows_.front().unanswered == 0) rows_.pop_front();
}

void VerdictBook::on_successor_saved(const Rectangle& readings) {
  for_each_unanswered(readings, [&](const Row& row, std::uint32_t first, std::uint32_t end) {
    scorer_.add_to_fingerprints(row.round, -recompute(row.round, first, end));
  });
}

void VerdictBook::close() {
  if (rows_.empty()) return;
  std::uint64_t unanswered = 0;
  for (const Row& row : rows_) {
    unanswered += row.unanswered;
    scorer_.count_wait(row.due, row.unanswered, never);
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
  scorer_.count_refused(due, readings, verdict);
}

}  // namespace grove::load
