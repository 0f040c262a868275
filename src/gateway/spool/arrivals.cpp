#include "gateway/spool/arrivals.h"

#include <utility>

#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// Shorter gaps in a sensor's rounds do not end its run.
constexpr Round max_gap = block_rows / 2;
// So few readings cost little as supplements, which need not wait for a far rung.
constexpr std::size_t few_supplements = 256;
constexpr Round flush_seconds = 2;
constexpr std::size_t max_idle_steps = 64;

}  // namespace

void Arrivals::add(std::uint32_t position, Round first, std::span<const std::uint64_t> steps) {
  if (position >= last_run_.size()) last_run_.resize(position + 1);
  Run* run = last_run_[position] < run_count_ ? &runs_[last_run_[position]] : nullptr;
  const bool continues = run != nullptr && run->head.position == position &&

                         first - (run->first + run->steps.size()) <= max_gap;
  if (!continues) {
    if (run_count_ == runs_.size()) runs_.emplace_back();
    run = &runs_[last_run_[position] = run_count_++];
    run->head = {.position = position};
    run->first = first;
  }
  run->steps.resize(first - run->first, no_reading);
  run->steps.insert(run->steps.end(), steps.begin(), steps.end());
}

std::vector<Addition> Arrivals::place(const Rules& rules, RowStore& rows) {
  std::vector<Addition> rest;
  for (Run& run : std::span(runs_).first(std::exchange(run_count_, 0))) {
    const auto steps = std::span<const std::uint64_t>(run.steps).first(
        std::min<Round>(rules.rows_end - std::min(rules.rows_end, run.first), run.steps.size()));
    for (std::size_t index = steps.size(); index < run.steps.size(); ++index) {
      if (run.steps[index] != no_reading)
        rest.push_back(Addition::reading(run.first + index, run.head.position, run.steps[index]));
    }
    Round late = std::min<Round>(rules.passed_below - std::min(rules.passed_below, run.first), steps.size());
    // A wave whose sensors stay the same is cheap to code, so a run that is mostly late is not split.
    const Round one_wave = rules.is_thrifty ? rules.ladder.highest() : rules.ladder.rounds_per_second();
    if (2 * late > steps.size() && rules.passed_below - run.first <= one_wave) late = steps.size();
    if (late > 0) place_late(run.head, run.first, steps.first(late), rules, rows, rest);
    rows.add(run.head, run.first + late, steps.subspan(late));
    run.steps.clear();
    if (run.steps.capacity() > max_idle_steps) run.steps.shrink_to_fit();
  }
  // Readings that come newest first are a run each.
  runs_.resize(std::min(runs_.size(), last_run_.size()));
  return rest;
}

void Arrivals::place_late(StripHead head, Round first, std::span<const std::uint64_t> steps,
                          const Rules& rules, RowStore& rows, std::vector<Addition>& rest) {
  const bool is_trickle =
      !rules.is_thrifty && rules.unanswered_supplements + rest.size() + steps.size() <= few_supplements;
  const Round reach = is_trickle ? rules.ladder.highest_fine() : rules.ladder.highest();
  const Round waves_from = rules.passed_below - std::min(rules.passed_below, reach);
  for (; !steps.empty() && first < waves_from; steps = steps.subspan(1), ++first) {
    if (steps.front() != no_reading) rest.push_back(Addition::reading(first, head.position, steps.front()));
  }
  if (steps.empty()) return;
  head.shift = rules.is_thrifty ? thrifty_shift(head.position, rules.passed_below - first, rules)
                                : rules.ladder.short_shift_for(rules.passed_below - first);
  if (head.shift > 0) return rows.add(head, first + head.shift, steps);
  while (!steps.empty()) {
    const Round behind = rules.passed_below - first;
    const WaveLadder::Rung rung = rules.ladder.rung_for(behind);
    const Round count = rung.below == 0 ? steps.size() : std::min<Round>(behind - rung.below, steps.size());
    head.shift = rung.shift;
    rows.add(head, first + rung.shift, steps.first(count));
    first += count;
    steps = steps.subspan(count);
  }
}

Round Arrivals::thrifty_shift(std::uint32_t position, Round behind, const Rules& rules) {
  if (position >= kept_.size()) kept_.resize(position + 1);
  Kept& kept = kept_[position];
  if (behind <= kept.shift && rules.passed_below < kept.until_passed) return kept.shift;
  // Rows lag a little more or less at each flush, which should not scatter like senders over several waves.
  if (behind > kept.shift || kept.shift > behind + behind / 4)
    kept.shift = rules.ladder.rung_for(behind).shift;
  kept.until_passed = rules.passed_below + flush_seconds * rules.ladder.rounds_per_second();
  return kept.shift;
}

}  // namespace grove::gateway
