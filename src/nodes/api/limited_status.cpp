#include "nodes/api/limited_status.h"

#include <nlohmann/json.hpp>

#include "nodes/api/status_json.h"
#include "results/visible_series.h"

namespace grove {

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
