#include "cli/grouping_cost.h"

#include <fmt/format.h>

#include <set>

#include "admin/import/point_columns.h"
#include "model/campus/limits.h"
#include "nodes/api/phrases.h"
#include "planner/network.h"
#include "results/disk_estimate.h"

namespace grove::cli {
namespace {

GroupingCost::Size size_of(const Campus& campus, bool per_sensor) {
  GroupingCost::Size size{.disk_bytes_per_day = estimate_disk(campus, per_sensor).tidy};
  for (const Series& series : campus.series) {
    const std::uint32_t copies = per_sensor ? series.sensor_count : 1;
    size.series += copies;
    const double bits =
        planning::record_bits(campus, {series.metric, {}, per_sensor ? 1 : series.sensor_count});
    size.mbps += copies * bits / static_cast<double>(campus.round_period);
  }
  return size;
}

std::set<std::string> mixed_tags_of(const Campus& campus) {
  std::set<std::string> mixed;
  const auto value_of = [&](const Sensor& sensor, const std::string& name) -> std::string_view {
    for (const Tags* tags : {&campus.tag_sets[sensor.own_tags], &campus.segments[sensor.segment].tags}) {
      if (const auto found = tags->find(name); found != tags->end()) return found->second;
    }
    return {};
  };
  const auto compare = [&](const Sensor& one, const Sensor& other) {
    for (const Tags* tags : {&campus.tag_sets[one.own_tags], &campus.segments[one.segment].tags}) {
      for (const auto& [name, value] : *tags) {
        if (!is_poll_setting(name) && !mixed.contains(name) && value_of(one, name) != value_of(other, name))
          mixed.insert(name);
      }
    }
  };
  std::vector<const Sensor*> last(campus.series.size());
  for (const Sensor& sensor : campus.sensors) {
    const Sensor* const before = last[sensor.series];
    last[sensor.series] = &sensor;
    if (before == nullptr || (before->own_tags == sensor.own_tags && before->segment == sensor.segment))
      continue;
    compare(*before, sensor);
    compare(sensor, *before);
  }
  return mixed;
}

std::string rate_text(double mbps) {
  if (mbps < 1e-3) return fmt::format("{:.3g} bit/s", mbps * 1e6);
  return mbps < 1 ? fmt::format("{:.3g} kbit/s", mbps * 1e3) : fmt::format("{:.1f} Mbit/s", mbps);
}

}  // namespace

GroupingCost::GroupingCost(const Campus& campus)
    : now(size_of(campus, false)), per_sensor(size_of(campus, true)) {
  std::set<MetricId> shared;
  for (const Series& series : campus.series) {
    if (series.sensor_count < 2) continue;
    sharing_sensors += series.sensor_count;
    ++shared_series;
    shared.insert(series.metric);
  }
  metrics = names_of(shared, campus.metrics);
  std::ranges::copy(mixed_tags_of(campus), std::back_inserter(mixed_tags));
}

std::vector<std::string> GroupingCost::sentences() const {
  if (sharing_sensors == 0) return {};
  std::vector<std::string> all{
      fmt::format("{} sensors share {} series, so results will never show one of them alone{}.",
                  sharing_sensors, shared_series,
                  mixed_tags.empty() ? "" : ", nor go by " + some_of(mixed_tags)),
      fmt::format("With \"per_sensor\": true for {}, there would be {} series in place of {}.",
                  some_of(metrics), per_sensor.series, now.series),
      fmt::format(
          "They would take {} of disk a day in place of {}, and {} into the collector in place of {}.",
          size_text(per_sensor.disk_bytes_per_day), size_text(now.disk_bytes_per_day),
          rate_text(per_sensor.mbps), rate_text(now.mbps))};
  if (per_sensor.series > max_series)
    all.push_back(
        fmt::format("That is past the limit of {} series, so choose among the metrics.", max_series));
  return all;
}

}  // namespace grove::cli
