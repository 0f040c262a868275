#include "nodes/api/series_figures.h"

#include "results/meter_figures.h"

namespace grove {

const std::array<SeriesFigures::Kind, 15> SeriesFigures::kinds{{
    {"grove_window_seconds", "The length of the series' window.", &SeriesFigures::window_s},
    {"grove_reading_age_seconds", "Since its last reading was saved.", &SeriesFigures::age_s},
    {"grove_readings", "Readings of the series in the window.", &SeriesFigures::count},
    {"grove_expected_readings", "Its sensors times the window's rounds.", &SeriesFigures::expected},
    {"grove_provisional", "1 if the window has rounds that are not final.", &SeriesFigures::provisional},
    {"grove_complete", "1 if no reading of the series can still be added to it.", &SeriesFigures::complete},
    {"grove_mean", "The mean of the readings, in the metric's unit.", &SeriesFigures::mean},
    {"grove_variance", "Their population variance.", &SeriesFigures::variance},
    {"grove_min", "The lowest of them, for a metric with extremes.", &SeriesFigures::min},
    {"grove_max", "The highest of them, for a metric with extremes.", &SeriesFigures::max},
    {"grove_total", "What the sensors of an additive metric add up to, on average.", &SeriesFigures::total,
     true},
    {"grove_peak", "The most that they add up to in one round.", &SeriesFigures::peak, true},
    {"grove_integral", "Their sum times a round's length in hours.", &SeriesFigures::integral, true},
    {"grove_increase", "What the meters of a counter rose by in the window.", &SeriesFigures::increase, true},
    {"grove_coverage", "Under 1 if those figures lack readings or meters.", &SeriesFigures::coverage, true},
}};

SeriesFigures::SeriesFigures(const View& view, const Selection::Group& group, const Item& item,
                             GroupTotals totals, std::uint64_t expected_count,
                             std::span<const UnitConverter> converters)
    : window_s(static_cast<double>(item.rounds.size() * view.timeline->period) / second),
      count(totals.sums.count),
      expected(expected_count),
      provisional(item.closes_at > view.final_below),
      complete(item.closes_at <= group.complete_end(view)),
      bands(std::move(totals.bands)) {
  const Statistics statistics = totals.statistics(converters);
  mean = statistics.mean;
  variance = statistics.variance;
  if (!totals.extremes) return;
  min = nearest_double(to_string(totals.extremes->min));
  max = nearest_double(to_string(totals.extremes->max));
}

void SeriesFigures::add(const MeterFigures& meters) {
  total = meters.total;
  peak = meters.peak;
  integral = meters.integral;
  if (meters.increase) increase = to_double(*meters.increase);
  coverage = meters.coverage(static_cast<std::uint64_t>(count.value()),
                             static_cast<std::uint64_t>(expected.value()));
}

PrometheusText::Labels labels_of(const Campus& campus, const Selection::Group& group) {
  PrometheusText::Labels labels = {{"metric", campus.metrics[group.metric].name}};
  for (const auto& [name, value] : *group.tags) labels.emplace_back(label_name("tag_", name), value);
  return labels;
}

PrometheusText::Labels with_band(PrometheusText::Labels labels, const RowBands::Band& band) {
  labels.emplace_back("from", band.from ? to_string(*band.from) : "-Inf");
  labels.emplace_back("below", band.below ? to_string(*band.below) : "+Inf");
  return labels;
}

std::set<PrometheusText::Labels> unit_labels(const Selection& selection) {
  const Campus& campus = *selection.timeline().campus;
  std::set<PrometheusText::Labels> units;
  for (const SeriesId id : selection.series()) {
    const Metric& metric = campus.metrics[campus.series[id].metric];
    if (campus.series[id].sensor_count != 0) units.insert({{"metric", metric.name}, {"unit", metric.unit}});
  }
  return units;
}

}  // namespace grove
