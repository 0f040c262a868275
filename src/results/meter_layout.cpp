#include "results/meter_layout.h"

#include <absl/container/flat_hash_set.h>

#include <map>

#include "model/campus/limits.h"
#include "results/series_index.h"

namespace grove {
namespace {

// Each tag costs a summary for each of its values.
constexpr std::size_t max_single_tags = 8;

// The tags of the circuits that a series is in, from the narrowest on. Stored ids depend on this order.
std::vector<Tags> circuit_tags(Tags group, bool per_sensor) {
  std::vector<Tags> all;
  if (per_sensor) all.emplace_back().insert(group.extract(sensor_tag));
  all.push_back(group);
  if (group.size() > 1 && group.size() <= max_single_tags) {
    for (const auto& tag : group) all.push_back({tag});
  }
  if (!group.empty()) all.emplace_back();
  return all;
}

}  // namespace

std::vector<MetricId> quantities_of(const Campus& campus) {
  std::map<std::pair<std::string_view, std::string_view>, MetricId> first;
  std::vector<MetricId> quantities;
  quantities.reserve(campus.metrics.size());
  for (const Metric& metric : campus.metrics)
    quantities.push_back(first.try_emplace({metric.name, metric.unit}, quantities.size()).first->second);
  return quantities;
}

MeterLayout::MeterLayout(const Campus& campus)
    : quantity_of_(campus.series.size()),
      circuits_of_(campus.series.size()),
      counter_of_(campus.series.size(), no_counter),
      most_sensors_(campus.series.size()),
      is_held_(campus.series.size()) {
  static_assert(max_ids * summaries_per_series <= store::in_family(1, 0));
  const std::vector<MetricId> quantities = quantities_of(campus);
  campus.series.for_each(
      [&](SeriesId id, const Series& series) { quantity_of_[id] = quantities[series.metric]; });
  add_circuits(campus, quantities);
  add_counters(campus);
  // The ids that edits have given to one sensor never count in the same round.
  absl::flat_hash_set<std::pair<SeriesId, std::string_view>> retired;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const std::pair key(sensor.series, campus.lasting_name(id));
    if (sensor.retired() ? retired.insert(key).second : !retired.contains(key))
      ++most_sensors_[sensor.series];
    if (sensor.hold != 0) is_held_[sensor.series] = true;
  });
  std::vector<bool> by_quantity(campus.metrics.size());
  for (const Series& series : campus.series) {
    if (series.sensor_count != 0 && campus.metrics[series.metric].kind == MetricKind::additive)
      by_quantity[quantities[series.metric]] = true;
  }
  for (const MetricId quantity : quantities) is_additive_now_.push_back(by_quantity[quantity]);
}

void MeterLayout::add_circuits(const Campus& campus, std::span<const MetricId> quantities) {
  std::map<std::pair<MetricId, Tags>, std::uint32_t> places;
  campus.series.for_each([&](SeriesId id, const Series& series) {
    const Metric& metric = campus.metrics[series.metric];
    if (metric.kind != MetricKind::additive) return;
    for (Tags& tags : circuit_tags(series.group, metric.per_sensor)) {
      const auto [found, is_new] =
          places.try_emplace({quantities[series.metric], std::move(tags)}, circuits_.size());
      if (is_new) circuits_.push_back({summary_of(id, circuits_of_[id].size())});
      std::vector<SeriesId>& members = circuits_[found->second].series;
      if (members.empty() || members.back() != id) members.push_back(id);
      circuits_of_[id].push_back(found->second);
    }
  });
}

void MeterLayout::add_counters(const Campus& campus) {
  std::map<SeriesId, std::string_view> names;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (campus.metric_of(id).kind == MetricKind::counter) names[sensor.series] = campus.lasting_name(id);
  });
  std::map<std::string_view, std::uint32_t> places;
  campus.series.for_each([&](SeriesId id, const Series& series) {
    if (campus.metrics[series.metric].kind != MetricKind::counter) return;
    const auto [found, is_new] = places.try_emplace(names[id], counters_.size());
    if (is_new) counters_.emplace_back();
    counters_[counter_of_[id] = found->second].push_back(id);
  });
}

std::optional<SeriesId> MeterLayout::summary_around(std::span<const SeriesId> series) const {
  std::vector<std::uint32_t> common;
  for (const SeriesId id : series) {
    const std::vector<std::uint32_t>& own = circuits_of_[id];
    if (own.empty()) continue;
    if (common.empty()) common = own;
    std::erase_if(common, [&](std::uint32_t place) { return std::ranges::find(own, place) == own.end(); });
  }
  if (common.empty()) return std::nullopt;
  const auto size_of = [&](std::uint32_t place) { return circuits_[place].series.size(); };
  return circuits_[std::ranges::min(common, {}, size_of)].summary;
}

const MeterLayout& SeriesIndex::meters(const Campus& campus) {
  std::call_once(laid_out_, [&] { meters_ = std::make_shared<MeterLayout>(campus); });
  return *meters_;
}

}  // namespace grove
