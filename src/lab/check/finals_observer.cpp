#include "lab/check/finals_observer.h"

#include <fmt/core.h>

#include <algorithm>

namespace grove::check {
namespace {

// Null if the sorted counts lack it.
template <class Count>
Count* find_series(std::span<Count> counts, SeriesKey series) {
  const auto found = std::ranges::lower_bound(counts, series, {}, &Count::series);
  return found != counts.end() && found->series == series ? &*found : nullptr;
}

}  // namespace

FinalsObserver::FinalsObserver(const RunTerms& terms, std::string reader)
    : record_{.terms = terms, .reader = std::move(reader), .end_round = terms.first_round} {}

FinalsObserver FinalsObserver::copy_for(std::string reader) const {
  FinalsObserver copy = *this;
  copy.record_.reader = std::move(reader);
  copy.record_.problems = {};
  return copy;
}

void FinalsObserver::on_final(Round round, std::span<const SeriesResult> results, std::optional<Micros> now) {
  if (round < record_.end_round) {
    on_problem(fmt::format("round {} came final after round {}", round, record_.end_round - 1));
    return;
  }
  check_provisional(round, results);
  on_final_below(round + 1);

  Fingerprint fingerprint;
  for (const SeriesResult& result : results) fingerprint.add(round, result.series, result.sums);
  record_.finals.add(round - record_.terms.first_round, fingerprint, now.value_or(never));

  if (!now || *now < 0 || *now >= max_charted) return;
  const auto tick = static_cast<std::size_t>(*now / finals_tick);
  record_.ticks.resize(std::max(record_.ticks.size(), tick + 1));
  record_.ticks[tick].whole_rounds += fingerprint.readings == record_.terms.campus_sensors;
  record_.ticks[tick].readings += fingerprint.readings;
}

void FinalsObserver::on_provisional(Round round, std::span<const SeriesResult> results) {
  if (round < record_.end_round) {
    on_problem(fmt::format("round {} was provisional after it was final", round));
    return;
  }
  ++record_.provisional_rounds;
  if (provisional_counts_ >= max_provisional_counts) return;
  std::vector<Count>& highest = provisional_[round];
  const std::size_t sorted = highest.size();
  for (const SeriesResult& result : results) {
    const Count count{result.series, result.sums.count, result.is_complete};
    if (Count* known = find_series(std::span(highest).first(sorted), result.series)) {
      // A follower may answer with less than the leader did before.
      if (count.readings <= known->readings && !count.is_complete) continue;
      check_count(round, *known, count.readings, false);
      *known = count;
    } else {
      highest.push_back(count);
      ++provisional_counts_;
    }
  }
  std::ranges::sort(highest, {}, &Count::series);
}

void FinalsObserver::on_final_below(Round end) {
  while (!provisional_.empty() && provisional_.begin()->first < end) {
    check_provisional(provisional_.begin()->first, {});
  }
  record_.end_round = std::max(record_.end_round, end);
}

void FinalsObserver::on_problem(const std::string& description) {
  record_.problems.add(fmt::format("{}: {}", record_.reader, description));
}

void FinalsObserver::check_count(Round round, const Count& earlier, std::uint64_t readings, bool is_final) {
  const std::uint64_t before = earlier.readings;
  if (earlier.is_complete ? before == readings : before <= readings) return;
  on_problem(fmt::format("a series of round {} was {} with {} readings and {} {}", round,
                         earlier.is_complete ? "complete" : "provisional", before,
                         is_final ? "final with" : "then had", readings));
}

// The final counts stand for the truth here, since they are themselves held against the load.
void FinalsObserver::check_provisional(Round round, std::span<const SeriesResult> finals) {
  const auto entry = provisional_.extract(round);
  if (!entry) return;
  const std::span<const Count> highest = entry.mapped();
  provisional_counts_ -= highest.size();
  std::vector<std::uint64_t> truth(highest.size());
  for (const SeriesResult& result : finals) {
    if (const Count* known = find_series(highest, result.series))
      truth[known - highest.data()] = result.sums.count;
  }
  for (std::size_t index = 0; index < highest.size(); ++index)
    check_count(round, highest[index], truth[index], true);
}

}  // namespace grove::check
