#include "nodes/api/limited_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "nodes/api/gateway_troubles.h"
#include "nodes/api/status_json.h"
#include "results/visible_series.h"

namespace grove {
namespace {

// What keeps the token's readings from being whole or fresh. It names no part of the network, and gives no
// count that includes the sensors of others.
std::vector<std::string> own_problems(const Health& health, const VisibleSeries& visible,
                                      const Freshness& own) {
  if (own.sensors == 0) return {"No sensor has this token's tags any more."};
  const Campus& campus = health.view.campus();
  std::set<SegmentId> segments;
  Round reached = 0;
  for (const auto& [sensors, record] : health.sensors.records.runs()) {
    const SensorId id = sensors.first;
    const Sensor& sensor = campus.sensors[id];
    if (sensor.retired() || !visible.has_now(sensor.series)) continue;
    segments.insert(sensor.segment);
    reached = std::max(reached, health.states[id].frontier);
  }
  std::set<std::string_view> names;
  for (const SegmentId id : segments) names.insert(campus.segments[id].name);
  const auto is_own = [&](SegmentId id) { return segments.contains(id); };
  const auto has_own = [&](const auto& absences) {
    return std::ranges::any_of(absences, is_own, &Absence::segment);
  };
  const LeaderFindings& findings = health.leader.findings;

  std::vector<std::string> problems;
  const auto note = [&](bool holds, std::string text) {
    if (holds) problems.push_back(std::move(text));
  };
  note(health.replica.leader == 0, "Nothing is being saved, since the collector has no leader.");
  note(std::ranges::any_of(findings.refusing_segments, is_own) || findings.is_overloaded,
       "Readings are slowed or refused, since more are offered than can be carried.");
  note(std::ranges::any_of(
           gateway_troubles(health),
           [&](const SegmentTrouble& one) { return one.is_problem && names.contains(one.segment); }),
       "A source of these sensors reports trouble, so readings may be refused or missing.");
  note(has_own(health.sensors.absences) || has_own(health.behind) ||
           std::ranges::any_of(findings.slow_segments, is_own) ||
           std::ranges::any_of(std::views::keys(health.sensors.unsealed), is_own) ||
           std::ranges::any_of(segments, [&](SegmentId id) { return health.is_cut_off(id); }),
       "Readings are overdue, since a source of these sensors is away or behind.");
  // A source that is slower than the clock refuses nothing, and its sensors are not silent.
  constexpr Micros tolerated_lag = 60 * second;
  note(own.age && own.silent < own.sensors &&
           reached < health.view.timeline->first_round_at(health.now - *own.age - tolerated_lag),
       "The newest readings were over a minute old when they came, so the results are behind the clock.");
  note(own.silent != 0, fmt::format("Silent sensors: {} of {}.", own.silent, own.sensors));
  return problems;
}

}  // namespace

std::string limited_status_json(const Health& health, const TagChoice& limit) {
  using Json = nlohmann::ordered_json;
  const Timeline& timeline = *health.view.timeline;
  const Campus& campus = *timeline.campus;
  const VisibleSeries visible(timeline, &limit);
  std::set<MetricId> metric_ids;
  Freshness sensors;
  for (SeriesId id = 0; id < campus.series.size(); ++id) {
    if (!visible.has_now(id) || campus.series[id].sensor_count == 0) continue;
    metric_ids.insert(campus.series[id].metric);
    sensors += health.sensors.series[id];
  }
  Json metrics = Json::array();
  for (const MetricId id : metric_ids) metrics.push_back(metric_json(campus.metrics[id]));
  return answer_text({{"limited_to", limit},
                      {"problems", own_problems(health, visible, sensors)},
                      {"unix_us", health.now},
                      {"campus",
                       {{"name", campus.name},
                        {"group_by", campus.group_by},
                        {"metrics", std::move(metrics)},
                        {"origin_unix_us", timeline.origin_unix},
                        {"round_us", timeline.period}}},
                      {"rounds",
                       {{"first_kept", health.view.first_round},
                        {"final_below", health.view.final_below},
                        {"highest", std::max(health.view.final_rounds().end, health.view.present_end)}}},
                      {"sensors",
                       {{"total", sensors.sensors},
                        {"age_s", sensors.age ? Json(*sensors.age / second) : Json()},
                        {"without_reading", awaited_first_readings(health, visible)},
                        {"silent", {{"count", sensors.silent}}}}}});
}

}  // namespace grove
