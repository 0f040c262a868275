#pragma once

#include <array>

#include "io/http/prometheus_text.h"
#include "results/group_totals.h"

// What Prometheus is told of a series' window, in a scrape and in a remote read alike.
namespace grove {

struct MeterFigures;

struct SeriesFigures {
  struct Kind {
    const char* name;
    const char* help;
    std::optional<double> SeriesFigures::* field;
    bool needs_meters = false;  // A campus without any does not have it.
  };
  static const std::array<Kind, 15> kinds;
  static constexpr const char* bands_name = "grove_band_readings";
  static constexpr const char* units_name = "grove_metric_info";

  // `converters` is by metric.
  SeriesFigures(const View& view, const Selection::Group& group, const Item& item, GroupTotals totals,
                std::uint64_t expected_count, std::span<const UnitConverter> converters);

  void add(const MeterFigures& meters);

  std::optional<double> total, peak, integral, increase, coverage;
  std::optional<double> window_s, age_s, count, expected, provisional, complete, mean, variance, min, max;
  RowBands bands;
};

PrometheusText::Labels labels_of(const Campus& campus, const Selection::Group& group);
PrometheusText::Labels with_band(PrometheusText::Labels labels, const RowBands::Band& band);
// The name and the unit of each metric that has a sensor in service among these series.
std::set<PrometheusText::Labels> unit_labels(const Selection& selection);

}  // namespace grove
