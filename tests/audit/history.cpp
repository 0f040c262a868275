#include "history.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <tuple>

namespace audit {
namespace {

constexpr std::uint64_t max_printed_breaches = 5;
constexpr Round rounds_per_batch = 2048;
constexpr unsigned max_threads = 8;

// For each segment, the rows that its crashed lives left unanswered, by life.
using Doubts = std::map<std::uint32_t, std::map<std::uint32_t, Row>>;

bool some_choice_gives(const Row& row, Doubts::const_iterator next, Doubts::const_iterator end,
                       std::span<const Sums> result) {
  if (next == end) {
    return std::ranges::equal(row, result);
  }
  for (const auto& [life, doubt] : next->second) {
    Row with = row;
    for (std::size_t series = 0; series < row.size(); ++series) {
      with[series] += doubt[series];
    }
    if (some_choice_gives(with, std::next(next), end, result)) {
      return true;
    }
  }
  return some_choice_gives(row, std::next(next), end, result);
}

}  // namespace

void Findings::add(const std::string& kind, const std::string& text) {
  if (++counts_[kind] <= max_printed_breaches) {
    fmt::print("breach {} {}\n", kind, text);
  }
}

History::History(const std::filesystem::path& record, Findings& findings)
    : sensors_(read_sensors(record)),
      lives_(read_lives(record)),
      runs_(read_runs(record)),
      saved_(sensors_.size()) {
  series_count_ = std::ranges::max(sensors_, {}, &Sensor::series).series + 1;
  empty_.resize(series_count_);
  first_ = std::ranges::min(lives_, {}, &Life::first).first;
  end_ = std::ranges::max(lives_, {}, &Life::end).end;

  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Run>> by_life_and_sensor;
  for (const Run& run : runs_) {
    by_life_and_sensor[{run.life, run.sensor}].push_back(run);
  }
  for (const Life& life : lives_) {
    for (const Sensor& own : std::ranges::equal_range(sensors_, life.segment, {}, &Sensor::segment)) {
      const auto sensor = static_cast<std::uint32_t>(&own - sensors_.data());
      check_verdicts(life, sensor, by_life_and_sensor[{life.id, sensor}], findings);
    }
  }
  for (auto& runs : saved_) {
    std::ranges::sort(runs, {}, &Run::first);
    const auto clash = std::ranges::adjacent_find(runs, [](auto& a, auto& b) { return b.first < a.end; });
    if (clash != runs.end()) {
      findings.add("saved-twice",
                   fmt::format("{} in round {}", sensors_[clash->sensor].name, clash[1].first));
    }
  }

  table_.resize((end_ - first_) * series_count_);
  std::atomic<Round> next = first_;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, max_threads));
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      for (Round from = 0; (from = next.fetch_add(rounds_per_batch)) < end_;) {
        add_up(from, std::min(end_, from + rounds_per_batch));
      }
    });
  }
}

// The runs, which come in the order in which they were heard, must tile the rounds that the life offered.
void History::check_verdicts(const Life& life, std::uint32_t sensor, std::span<Run> runs,
                             Findings& findings) {
  const auto breach = [&](const std::string& kind, Round round) {
    findings.add(kind, fmt::format("{} in round {}, life {}", sensors_[sensor].name, round, life.id));
  };
  Round heard_end = 0;
  for (const Run& run : runs) {
    if (run.outcome != skipped && run.outcome != outcome_of(grove::Verdict::overloaded)) {
      if (run.first < heard_end) {
        breach("verdict-order", run.first);
      }
      heard_end = run.end;
    }
  }
  Round covered = life.first;
  const auto reach = [&](Round round) {
    if (round < covered) {
      breach("extra-verdict", round);
    } else if (round > covered && life.crashed) {
      unanswered_.push_back({life.id, sensor, covered, round});
    } else if (round > covered) {
      breach("no-verdict", covered);
    }
  };
  std::ranges::sort(runs, {}, &Run::first);
  for (const Run& run : runs) {
    reach(run.first);
    covered = run.end;
    if (run.outcome == outcome_of(grove::Verdict::saved)) {
      saved_[sensor].push_back(run);
    }
  }
  reach(life.end);
}

void History::add_up(Round first, Round end) {
  // One array for each of the three, series by series, so that the inner loop is vectorized.
  const std::size_t cells = series_count_ * rounds_per_batch;
  std::vector<std::uint64_t> counts(cells);
  std::vector<std::uint64_t> sums(cells);
  std::vector<std::uint64_t> squares(cells);
  for (std::uint32_t sensor = 0; sensor < sensors_.size(); ++sensor) {
    const std::size_t base = sensors_[sensor].series * rounds_per_batch;
    const std::uint32_t steps = sensors_[sensor].steps;
    const auto& runs = saved_[sensor];
    for (auto run = std::ranges::upper_bound(runs, first, {}, &Run::end);
         run != runs.end() && run->first < end; ++run) {
      const std::uint32_t key = value_key(sensor, lives_.at(run->life).salt);
      const Round stop = std::min(end, run->end);
      for (Round round = std::max(first, run->first); round < stop; ++round) {
        const std::uint64_t value = value_at(key, round, steps);
        const std::size_t cell = base + (round - first);
        ++counts[cell];
        sums[cell] += value;
        squares[cell] += value * value;
      }
    }
  }
  for (Round round = first; round < end; ++round) {
    for (std::size_t series = 0; series < series_count_; ++series) {
      const std::size_t cell = (series * rounds_per_batch) + (round - first);
      table_[((round - first_) * series_count_) + series] = {counts[cell], sums[cell], squares[cell]};
    }
  }
}

const Run* History::saved_run(std::uint32_t sensor, Round round) const {
  const auto run = std::ranges::upper_bound(saved_[sensor], round, {}, &Run::end);
  return run != saved_[sensor].end() && run->first <= round ? &*run : nullptr;
}

std::uint32_t History::value_in(const Run& run, Round round) const {
  return value_at(value_key(run.sensor, lives_.at(run.life).salt), round, sensors_[run.sensor].steps);
}

std::span<const Sums> History::saved_in(Round round) const {
  if (round < first_ || round >= end_) {
    return empty_;
  }
  return std::span(table_).subspan((round - first_) * series_count_, series_count_);
}

Row History::saved_in(Round round, const std::vector<bool>& missing) const {
  Row row = empty_;
  for (std::uint32_t sensor = 0; sensor < sensors_.size(); ++sensor) {
    if (const Run* run = saved_run(sensor, round); run != nullptr && !missing[sensor]) {
      row[sensors_[sensor].series].add(value_in(*run, round));
    }
  }
  return row;
}

bool History::explains(Round round, std::span<const Sums> saved, std::span<const Sums> result,
                       const std::vector<bool>& missing) const {
  if (std::ranges::equal(saved, result)) {
    return true;
  }
  Doubts doubts;
  for (const Run& run : unanswered_) {
    if (run.first <= round && round < run.end && saved_run(run.sensor, round) == nullptr &&
        (missing.empty() || !missing[run.sensor])) {
      const Sensor& sensor = sensors_[run.sensor];
      Row& row = doubts[sensor.segment].try_emplace(run.life, empty_).first->second;
      row[sensor.series].add(value_in(run, round));
    }
  }
  return some_choice_gives({saved.begin(), saved.end()}, doubts.begin(), doubts.end(), result);
}

void History::print_outcomes() const {
  std::map<std::pair<std::uint32_t, std::string_view>, std::tuple<std::uint64_t, Round, Round>> outcomes;
  const auto note = [&](const Run& run, std::string_view name) {
    auto& [readings, first, end] = outcomes.try_emplace({run.life, name}, 0, run.first, 0).first->second;
    readings += run.end - run.first;
    first = std::min(first, run.first);
    end = std::max(end, run.end);
  };
  for (const Run& run : runs_) {
    note(run, run.outcome == skipped ? "skipped" : to_string(static_cast<grove::Verdict>(run.outcome)));
  }
  for (const Run& run : unanswered_) {
    note(run, "unanswered");
  }
  for (const auto& [key, outcome] : outcomes) {
    const auto [readings, first, end] = outcome;
    fmt::print("outcome {} {} {} {} {}\n", key.first, key.second, readings, first, end);
  }
}

}  // namespace audit
