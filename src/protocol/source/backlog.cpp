#include "protocol/source/backlog.h"

#include <stdexcept>

namespace grove {

Backlog::Backlog(std::span<const SourceSensor> sensors) {
  for (const SourceSensor& sensor : sensors) layout_.add_sensors(1, sensor.steps);
}

void Backlog::push(Round round, std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(empty() || round >= runs_.back().rounds.end);
  if (steps.size() != layout_.sensor_steps().size())
    throw std::invalid_argument("a row needs one value for each sensor");
  if (!layout_.to_cells(steps, cells_.grow(layout_.columns()).data())) {
    cells_.pop_back(layout_.columns());
    throw std::invalid_argument("a value is outside its metric's range");
  }
  if (empty() || runs_.back().rounds.end != round) runs_.push({{round, round}, rows_pushed_});
  ++runs_.back().rounds.end;
  ++rows_pushed_;
}

void Backlog::push_wave(Round shift, std::span<const std::uint64_t> steps) {
  auto wave = std::ranges::lower_bound(waves_, shift, {}, &Backlog::shift_);
  if (wave == waves_.end() || wave->shift_ != shift) wave = waves_.insert(wave, Backlog(layout_, shift));
  wave->push(rounds().end - 1, steps);
}

void Backlog::drop_before(Round round) {
  for (Backlog& wave : waves_) wave.drop_before(round);
  std::erase_if(waves_, [](const Backlog& wave) { return wave.empty(); });
  while (!empty() && runs_.front().rounds.first < round) {
    Run& run = runs_.front();
    const Round dropped = std::min(round, run.rounds.end) - run.rounds.first;
    cells_.pop(dropped * layout_.columns());
    run.rounds.first += dropped;
    run.first_row += dropped;
    if (run.rounds.empty()) runs_.pop();
  }
}

const Backlog::Run* Backlog::run_ending_after(Round round) const {
  const auto runs = runs_.items();
  const auto run = std::ranges::upper_bound(runs, round, {}, [](const Run& each) { return each.rounds.end; });
  return run == runs.end() ? nullptr : &*run;
}

Round Backlog::next_row(Round round) const {
  const Run* run = run_ending_after(round);
  return run == nullptr ? no_round : std::max(round, run->rounds.first);
}

Round Backlog::longest_gap_in(RoundRange rounds) const {
  Round longest = 0;
  while (!rounds.empty()) {
    const Run* run = run_ending_after(rounds.first);
    longest = std::max(longest, std::min(next_row(rounds.first), rounds.end) - rounds.first);
    rounds.first = run == nullptr ? rounds.end : run->rounds.end;
  }
  return longest;
}

std::span<const Cell> Backlog::rows(RoundRange rounds) const {
  GROVE_ASSERT(next_row(rounds.first) == rounds.first);
  const Run& run = *run_ending_after(rounds.first);
  const std::uint64_t row = run.first_row + (rounds.first - run.rounds.first) - runs_.front().first_row;
  const Round count = std::min(rounds.end, run.rounds.end) - rounds.first;
  return cells_.items().subspan(row * layout_.columns(), count * layout_.columns());
}

}  // namespace grove
