#pragma once

#include <span>
#include <vector>

#include "model/campus/campus.h"
#include "store/summary.h"

namespace grove {

// Which summaries the series of additive metrics and of counters have. docs/dev/meters.md describes them.
// The ids of summaries are stored, and follow from ids that no edit changes.
class MeterLayout {
 public:
  // Additive series whose readings are added up round by round.
  struct Circuit {
    SeriesId summary = 0;
    std::vector<SeriesId> series;  // In order.
  };

  explicit MeterLayout(const Campus& campus);

  // In order of their summaries.
  std::span<const Circuit> circuits() const { return circuits_; }
  // The places of those that have the series. The first has the fewest series, and the last has all of its
  // metric. It is empty unless the series is additive.
  std::span<const std::uint32_t> circuits_of(SeriesId series) const { return circuits_of_[series]; }
  // The summary of the smallest circuit that has all of the additive ones among these series.
  std::optional<SeriesId> summary_around(std::span<const SeriesId> series) const;

  // Each counter's series, in order. It has several if edits have changed its group, hold or metric.
  std::span<const std::vector<SeriesId>> counters() const { return counters_; }
  // The place among those, for a series of a counter.
  std::uint32_t counter_of(SeriesId series) const { return counter_of_[series]; }
  // All series of that counter. It is empty for any other id.
  std::span<const SeriesId> series_of_counter(SeriesId series) const {
    if (series >= counter_of_.size() || counter_of_[series] == no_counter) return {};
    return counters_[counter_of_[series]];
  }
  // A rise is stored in the decimals of its series. What is left after an edit to fewer decimals is apart.
  static SeriesId rises_of(SeriesId series) { return summary_of(series, 0); }
  static SeriesId remainders_of(SeriesId series) { return summary_of(series, 1); }

  // Whether the metric of this name and unit is additive now, so that its earlier definitions add up too.
  bool is_additive_now(MetricId metric) const { return is_additive_now_[metric]; }
  // The first metric with the name and unit of the series' own.
  MetricId quantity_of(SeriesId series) const { return quantity_of_[series]; }
  // No edit changes this for a series of a counter.
  bool is_held(SeriesId series) const { return is_held_[series]; }
  // The most sensors that can have a reading in one round of the series.
  std::uint32_t most_sensors(SeriesId series) const { return most_sensors_[series]; }

 private:
  static constexpr SeriesId summaries_per_series = 64;
  static constexpr std::uint32_t no_counter = UINT32_MAX;

  static SeriesId summary_of(SeriesId series, std::size_t place) {
    return store::in_family(store::summaries_family, series * summaries_per_series + place);
  }
  void add_circuits(const Campus& campus, std::span<const MetricId> quantities);
  void add_counters(const Campus& campus);

  std::vector<Circuit> circuits_;
  std::vector<std::vector<SeriesId>> counters_;
  std::vector<bool> is_additive_now_;
  // These five are by series.
  std::vector<MetricId> quantity_of_;
  std::vector<std::vector<std::uint32_t>> circuits_of_;
  std::vector<std::uint32_t> counter_of_;
  std::vector<std::uint32_t> most_sensors_;
  std::vector<bool> is_held_;
};

// By metric: the first one of the same name and unit.
std::vector<MetricId> quantities_of(const Campus& campus);

}  // namespace grove
