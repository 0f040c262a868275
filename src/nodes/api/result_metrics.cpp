#include <map>
#include <set>

#include "model/campus/statistics.h"
#include "nodes/api/metrics.h"
#include "results/group_totals.h"

namespace grove {
namespace {

// No shorter than the usual time between scrapes, so that every reading is in one.
constexpr Micros shortest_window = 60 * second;

struct SeriesResult {
  PrometheusText::Labels labels;
  std::optional<double> window_s, age_s, count, expected, provisional, complete, mean, variance, min, max;
};

// Adds up each length of window once. Lengths double, so there are few.
class Windows {
 public:
  struct Window {
    RoundRange rounds;
    store::Table table;                   // One row, for all of the rounds.
    std::vector<std::uint64_t> expected;  // By group.
  };

  Windows(const View& view, Selection& selection, Round end)
      : view_(view), selection_(selection), end_(end) {}

  const Window& covering(Micros span) {
    Micros length = shortest_window;
    while (length < span) length *= 2;
    const Round count =
        std::min<Round>(std::max<Micros>(1, length / view_.timeline->period), end_ - view_.first_round);
    const auto [found, is_new] = by_count_.try_emplace(count);
    const RoundRange rounds{end_ - count, end_};
    if (is_new) {
      found->second = {.rounds = rounds, .expected = selection_.expected(rounds)};
      read_windows(view_, selection_.columns(), {&rounds, 1}, found->second.table);
    }
    return found->second;
  }

 private:
  const View& view_;
  Selection& selection_;
  Round end_;
  std::map<Round, Window> by_count_;
};

std::vector<SeriesResult> gather(const Health& health, const View& view, Round end) {
  const std::vector<UnitConverter> converters(view.campus().metrics.begin(), view.campus().metrics.end());
  Selection selection(view.timeline, {});
  Windows windows(view, selection, end);
  std::vector<SeriesResult> results;
  for (std::size_t i = 0, next_column = 0; i < selection.groups().size(); ++i) {
    view.step();
    const Selection::Group& group = selection.groups()[i];
    const std::size_t column = std::exchange(next_column, next_column + group.definitions.size());
    Freshness freshness;
    for (const SeriesId series : group.series) freshness += health.sensors.series[series];
    if (freshness.sensors == 0) continue;
    const Windows::Window& window = windows.covering(freshness.span);
    // Windows follow the newest round, which stands still on a silent campus: its old means are no news.
    const bool is_stale = freshness.silent == freshness.sensors && freshness.age > shortest_window;
    const GroupTotals totals =
        is_stale ? GroupTotals() : add_up_group(selection, group, {&window.table}, column);
    const bool complete =
        std::ranges::all_of(group.series, [&](SeriesId id) { return view.is_complete(id, end); });
    PrometheusText::Labels labels = {{"metric", view.campus().metrics[group.metric].name}};
    for (const auto& [name, value] : *group.tags) labels.emplace_back(label_name("tag_", name), value);
    const Statistics statistics = totals.statistics(converters);
    results.push_back({.labels = std::move(labels),
                       .window_s = static_cast<double>(window.rounds.size() * view.timeline->period) / second,
                       .age_s = freshness.age ? std::optional<double>(*freshness.age / second) : std::nullopt,
                       .count = totals.sums.count,
                       .expected = window.expected[i],
                       .provisional = end > view.final_below,
                       .complete = complete,
                       .mean = statistics.mean,
                       .variance = statistics.variance});
    if (!totals.extremes) continue;
    results.back().min = nearest_double(to_string(totals.extremes->min));
    results.back().max = nearest_double(to_string(totals.extremes->max));
  }
  return results;
}

void add_units(const Campus& campus, PrometheusText& out) {
  std::set<PrometheusText::Labels> units;
  for (const Series& series : campus.series) {
    const Metric& metric = campus.metrics[series.metric];
    if (series.sensor_count != 0) units.insert({{"metric", metric.name}, {"unit", metric.unit}});
  }
  out.metric("grove_metric_info", "Always 1. Its labels give each metric's unit.");
  for (const PrometheusText::Labels& labels : units) out.sample(1, labels);
}

}  // namespace

void add_result_metrics(const Health& health, Pace& pace, PrometheusText& out) {
  View view = health.view;
  view.pace = &pace;
  add_units(health.view.campus(), out);
  const std::optional<Round> newest = newest_round(view);
  if (!newest) return;
  const std::vector<SeriesResult> results = gather(health, view, *newest + 1);
  const auto add = [&](const char* name, const char* help, std::optional<double> SeriesResult::* field) {
    out.metric(name, help);
    for (const SeriesResult& result : results) {
      view.step();
      if (result.*field) out.sample(*(result.*field), result.labels);
    }
  };
  out.single("grove_result_round", "The newest round with a reading, with which the windows end.", *newest);
  out.single("grove_result_timestamp_seconds", "When that round starts.",
             static_cast<double>(health.view.timeline->start_of(*newest)) / second);
  add("grove_window_seconds", "The length of the series' window.", &SeriesResult::window_s);
  add("grove_reading_age_seconds", "Since its last reading was saved.", &SeriesResult::age_s);
  add("grove_readings", "Readings of the series in the window.", &SeriesResult::count);
  add("grove_expected_readings", "Its sensors times the window's rounds.", &SeriesResult::expected);
  add("grove_provisional", "1 if the window has rounds that are not final.", &SeriesResult::provisional);
  add("grove_complete", "1 if no reading of the series can still be added to it.", &SeriesResult::complete);
  add("grove_mean", "The mean of the readings, in the metric's unit.", &SeriesResult::mean);
  add("grove_variance", "Their population variance.", &SeriesResult::variance);
  add("grove_min", "The lowest of them, for a metric with extremes.", &SeriesResult::min);
  add("grove_max", "The highest of them, for a metric with extremes.", &SeriesResult::max);
}

}  // namespace grove
