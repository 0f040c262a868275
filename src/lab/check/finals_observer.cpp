#include "lab/check/finals_observer.h"

#include <fmt/core.h>

#include <algorithm>

namespace grove::check {
namespace {

// Results mostly come in the same order each time, so the search tries `likely` first.
template <class Items>
auto find_series(Items& items, SeriesKey series, std::size_t likely) {
  if (likely < items.size() && items[likely].series == series) return items.begin() + likely;
  return std::ranges::find_if(items, [&](const auto& item) { return item.series == series; });
}

}  // namespace

FinalsObserver::FinalsObserver(const RunTerms& terms, std::string reader)
    : record_{.terms = terms, .reader = std::move(reader), .end_round = terms.first_round} {}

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
  const bool first_sight = highest.empty();
  for (std::size_t index = 0; index < results.size(); ++index) {
    const SeriesResult& result = results[index];
    const auto known = first_sight ? highest.end() : find_series(highest, result.series, index);
    if (known == highest.end()) {
      highest.push_back({result.series, result.sums.count});
      ++provisional_counts_;
    } else {
      known->readings = std::max(known->readings, result.sums.count);
    }
  }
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

// The final counts stand for the truth here, since they are themselves held against the load.
void FinalsObserver::check_provisional(Round round, std::span<const SeriesResult> finals) {
  const auto entry = provisional_.extract(round);
  if (!entry) return;
  const std::vector<Count>& highest = entry.mapped();
  provisional_counts_ -= highest.size();
  for (std::size_t index = 0; index < highest.size(); ++index) {
    const auto result = find_series(finals, highest[index].series, index);
    const std::uint64_t truth = result == finals.end() ? 0 : result->sums.count;
    if (highest[index].readings <= truth) continue;
    on_problem(fmt::format("a series of round {} was provisional with {} readings and final with {}", round,
                           highest[index].readings, truth));
  }
}

}  // namespace grove::check
