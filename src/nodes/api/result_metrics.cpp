#include <map>

#include "nodes/api/metrics.h"
#include "nodes/api/series_figures.h"
#include "results/kept_rounds.h"
#include "results/meter_figures.h"

namespace grove {
namespace {

// No shorter than the usual time between scrapes, so that every reading is in one.
constexpr Micros shortest_window = 60 * second;
constexpr Micros longest_trail = 2 * store::day;

struct SeriesResult {
  PrometheusText::Labels labels;
  SeriesFigures figures;
};

// Adds up each length of window once. Lengths double, so there are few.
class Windows {
 public:
  struct Window {
    RoundRange rounds;
    store::Table table;                   // One row, for all of the rounds.
    std::vector<std::uint64_t> expected;  // By group.
    std::vector<MeterFigures> meters;     // Likewise, once a group has asked for them.
  };

  Windows(const View& view, Selection& selection, Round end)
      : view_(view), selection_(selection), end_(end) {}

  Window& covering(Micros span) {
    Micros length = shortest_window;
    while (length < span) length *= 2;
    const Round first = end_ - std::min<Round>(end_, (length - 1) / view_.timeline->period + 1);
    const Round count = end_ - edge_until(view_, std::max(first, first_kept(view_, store::minute)));
    const auto [found, is_new] = by_count_.try_emplace(count);
    const RoundRange rounds{end_ - count, end_};
    if (is_new) {
      found->second = {.rounds = rounds, .expected = selection_.expected(rounds)};
      read_windows(view_, selection_.columns(), {&rounds, 1}, found->second.table);
    }
    return found->second;
  }

  // Longer ones until these columns have a reading, since a source may trail the others.
  Window& with_reading(Micros span, std::size_t column, std::size_t column_count) {
    for (Micros length = std::max(span, shortest_window); length <= longest_trail; length *= 2) {
      Window& window = covering(length);
      if (std::ranges::any_of(window.table.sums(0).subspan(column, column_count),
                              [](const store::Sums& sums) { return sums.count != 0; }))
        return window;
    }
    return covering(span);
  }

 private:
  const View& view_;
  Selection& selection_;
  Round end_;
  std::map<Round, Window> by_count_;
};

std::vector<SeriesResult> gather(const Health& health, const View& view, Selection& selection, Round end) {
  const std::vector<UnitConverter> converters(view.campus().metrics.begin(), view.campus().metrics.end());
  Windows windows(view, selection, end);
  const std::unique_ptr<MeterTable> meters = MeterTable::of(selection, {});
  std::vector<SeriesResult> results;
  for (std::size_t i = 0, next_column = 0; i < selection.groups().size(); ++i) {
    view.step();
    const Selection::Group& group = selection.groups()[i];
    const std::size_t column = std::exchange(next_column, next_column + group.definitions.size());
    Freshness freshness;
    for (const SeriesId series : group.series) freshness += health.sensors.series[series];
    if (freshness.sensors == 0) continue;
    Windows::Window& window = freshness.silent < freshness.sensors && freshness.age
                                  ? windows.with_reading(freshness.span, column, group.definitions.size())
                                  : windows.covering(freshness.span);
    // Windows follow the newest round, which stands still on a silent campus: its old means are no news.
    const bool is_stale = freshness.silent == freshness.sensors && freshness.age > shortest_window;
    const Item item{&window.table};
    SeriesFigures figures(view, group, item,
                          is_stale ? GroupTotals() : add_up_group(selection, group, item, column),
                          window.expected[i], converters);
    if (meters && window.meters.empty())
      std::ranges::copy(meters->figures(view, selection, selection.places(), item),
                        std::back_inserter(window.meters));
    if (meters && !is_stale) figures.add(window.meters[i]);
    if (freshness.age) figures.age_s = *freshness.age / second;
    results.push_back({labels_of(view.campus(), group), std::move(figures)});
  }
  return results;
}

void add_bands(std::span<const SeriesResult> results, PrometheusText& out) {
  out.metric(SeriesFigures::bands_name,
             "Readings in the window that are in a band, for a metric with bands.");
  for (const auto& [labels, figures] : results) {
    for (std::size_t band = 0; band < figures.bands.counts.size(); ++band)
      out.sample(static_cast<double>(figures.bands.counts[band]),
                 with_band(labels, figures.bands.band(band)));
  }
}

}  // namespace

void add_result_metrics(const Health& health, View view, Pace& pace, PrometheusText& out) {
  view.timeline = health.view.timeline;
  view.pace = &pace;
  Selection selection(view.timeline, {});
  out.metric(SeriesFigures::units_name, "Always 1. Its labels give each metric's unit.");
  for (const PrometheusText::Labels& labels : unit_labels(selection)) out.sample(1, labels);
  const std::optional<Round> newest = newest_round(view);
  if (!newest) return;
  const std::vector<SeriesResult> results = gather(health, view, selection, *newest + 1);
  out.single("grove_result_round", "The newest round with a reading, with which the windows end.", *newest);
  out.single("grove_result_timestamp_seconds", "When that round starts.",
             static_cast<double>(health.view.timeline->start_of(*newest)) / second);
  for (const auto& [name, help, field, needs_meters] : SeriesFigures::kinds) {
    if (needs_meters && !view.campus().has_meters()) continue;
    out.metric(name, help);
    for (const auto& [labels, figures] : results) {
      view.step();
      if (figures.*field) out.sample(*(figures.*field), labels);
    }
  }
  add_bands(results, out);
}

}  // namespace grove
