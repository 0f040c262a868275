#include "gateway/spool/arrivals.h"

#include <utility>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// Shorter gaps in a sensor's rounds do not end its run.
constexpr Round max_gap = block_rows / 2;
// So few readings cost little as supplements, which need not wait for a far rung.
constexpr std::size_t few_supplements = 256;
constexpr Round flush_seconds = 2;
constexpr std::size_t max_spare_bytes = std::size_t{1} << 20;
// A longer run is cut in two, so that its size fits into 32 bits.
constexpr std::size_t max_run_steps = std::size_t{1} << 30;

}  // namespace

void Arrivals::Spares::lend_to(Arrivals& arrivals) {
  if (buffers_.empty()) return;
  bytes_ -= buffers_.back().bytes();
  arrivals.runs_ = std::move(buffers_.back().runs);
  arrivals.steps_ = std::move(buffers_.back().steps);
  buffers_.pop_back();
}

void Arrivals::Spares::take_from(Arrivals& arrivals) {
  GROVE_ASSERT(arrivals.empty());
  Buffers freed{std::exchange(arrivals.runs_, {}), std::exchange(arrivals.steps_, {})};
  if (bytes_ + freed.bytes() > max_spare_bytes) return;
  bytes_ += freed.bytes();
  buffers_.push_back(std::move(freed));
}

void Arrivals::add(std::uint32_t position, Round first, std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(steps.size() <= max_run_steps);
  if (position >= last_run_.size()) last_run_.resize(position + 1);
  if (const std::uint32_t last = last_run_[position]; last < runs_.size()) {
    Run& run = runs_[last];
    if (run.position == position && first - (run.first + run.size) <= max_gap &&
        run.size + steps.size() <= max_run_steps)
      return extend(run, first, steps);
  }
  last_run_[position] = static_cast<std::uint32_t>(runs_.size());
  const auto size = static_cast<std::uint32_t>(steps.size());
  runs_.push_back({first, steps_.size(), position, size, size});
  if (size == 1) return steps_.push_back(steps.front());
  steps_.insert(steps_.end(), steps.begin(), steps.end());
}

// A run that outgrows its room moves to the end, with twice as much.
void Arrivals::extend(Run& run, Round first, std::span<const std::uint64_t> steps) {
  const auto size = static_cast<std::uint32_t>(first - run.first + steps.size());
  if (size > run.room) {
    const std::size_t former = std::exchange(run.offset, steps_.size());
    run.room = 2 * size;
    steps_.resize(run.offset + run.room, no_reading);
    std::copy_n(&steps_[former], run.size, &steps_[run.offset]);
  }
  std::ranges::copy(steps, steps_.data() + run.offset + (first - run.first));
  run.size = size;
}

// Neighbouring runs of the same rounds mostly have the same plan, and then go into the rows together.
std::vector<Addition> Arrivals::place(const Rules& rules, RowStore& rows) {
  thread_local Plan plan;
  thread_local std::vector<Column> columns;
  std::vector<Addition> rest;
  if (rules.is_thrifty) kept_.resize(last_run_.size());
  for (auto next = runs_.begin(); next != runs_.end();) {
    const Run& run = *next++;
    const Kept kept_before = rules.is_thrifty ? kept_[run.position] : Kept();
    plan_run(run, rules, rest, plan);
    columns.assign(1, {run.position, steps_.data() + run.offset});
    for (; !plan.has_spilled && next != runs_.end() && next->first == run.first && next->size == run.size &&
           (!rules.is_thrifty || kept_[next->position] == kept_before);
         ++next) {
      columns.push_back({next->position, steps_.data() + next->offset});
      if (rules.is_thrifty) kept_[next->position] = kept_[run.position];
    }
    for (const auto& [indexes, shift] : plan.parts)
      rows.add(columns, indexes, run.first + indexes.first + shift, shift);
  }
  runs_.clear();
  steps_.clear();
  return rest;
}

void Arrivals::plan_run(const Run& run, const Rules& rules, std::vector<Addition>& rest, Plan& plan) {
  plan.parts.clear();
  plan.has_spilled = false;
  const Round size = std::min<Round>(rules.rows_end - std::min(rules.rows_end, run.first), run.size);
  spill(run, {size, run.size}, rest, plan);
  Round late = std::min(rules.passed_below - std::min(rules.passed_below, run.first), size);
  // A wave whose sensors stay the same is cheap to code, so a run that is mostly late is not split.
  const Round one_wave = rules.is_thrifty ? rules.ladder.highest() : rules.ladder.rounds_per_second();
  if (2 * late > size && rules.passed_below - run.first <= one_wave) late = size;
  if (late > 0) plan_late(run, late, rules, rest, plan);
  if (late < size) plan.parts.push_back({{late, size}});
}

// For the run's first `count` rounds.
void Arrivals::plan_late(const Run& run, Round count, const Rules& rules, std::vector<Addition>& rest,
                         Plan& plan) {
  const bool is_trickle =
      !rules.is_thrifty && rules.unanswered_supplements + rest.size() + count <= few_supplements;
  const Round reach = is_trickle ? rules.ladder.highest_fine() : rules.ladder.highest();
  const Round waves_from = rules.passed_below - std::min(rules.passed_below, reach);
  Round done = std::min(waves_from - std::min(waves_from, run.first), count);
  spill(run, {0, done}, rest, plan);
  if (done == count) return;
  const auto behind = [&] { return rules.passed_below - (run.first + done); };
  const Round shift = rules.is_thrifty ? thrifty_shift(run.position, behind(), rules)
                                       : rules.ladder.short_shift_for(behind());
  if (shift > 0) return plan.parts.push_back({{done, count}, shift});
  while (done < count) {
    const WaveLadder::Rung rung = rules.ladder.rung_for(behind());
    const Round end = rung.below == 0 ? count : std::min(done + (behind() - rung.below), count);
    plan.parts.push_back({{std::exchange(done, end), end}, rung.shift});
  }
}

void Arrivals::spill(const Run& run, RoundRange indexes, std::vector<Addition>& rest, Plan& plan) const {
  plan.has_spilled |= !indexes.empty();
  for (Round index = indexes.first; index < indexes.end; ++index) {
    if (const std::uint64_t steps = steps_[run.offset + index]; steps != no_reading)
      rest.push_back(Addition::reading(run.first + index, run.position, steps));
  }
}

Round Arrivals::thrifty_shift(std::uint32_t position, Round behind, const Rules& rules) {
  Kept& kept = kept_[position];
  if (behind <= kept.shift && rules.passed_below < kept.until_passed) return kept.shift;
  // Rows lag a little more or less at each flush, which should not scatter like senders over several waves.
  if (behind > kept.shift || kept.shift > behind + behind / 4)
    kept.shift = rules.ladder.rung_for(behind).shift;
  kept.until_passed = rules.passed_below + flush_seconds * rules.ladder.rounds_per_second();
  return kept.shift;
}

}  // namespace grove::gateway
