#include "clients/send/skewed_history.h"

#include <fmt/format.h>

#include <map>
#include <ranges>
#include <set>

#include "io/tabular/time_zone.h"
#include "model/campus/json_value.h"
#include "model/campus/lookup.h"
#include "model/campus/zone_fit.h"

namespace grove::send {
namespace {

// Fewer readings show no habit.
constexpr std::size_t min_readings = 4;
constexpr double tolerated_ratio = 1.1;

struct Weight {
  double share =
      0;  // Of the rounds between the sensor's first and last reading, those in which it would count.
  SensorId sensor = 0;
  Micros gap = 0;
};

std::optional<Weight> weight_of(const Campus& campus, const Survey& survey, const Timeline& timeline,
                                SensorId id) {
  const Survey::Extent& extent = survey.extent_of(id);
  if (extent.count < min_readings) return std::nullopt;
  const Micros round = survey.timed ? timeline.interval : campus.round_period;
  const Micros span = (extent.last - extent.first) * (survey.timed ? 1 : round);
  const Micros gap = std::max<Micros>(1, span / static_cast<Micros>(extent.count - 1));
  const Micros hold = campus.sensors[id].hold;
  const double share = static_cast<double>(std::max(hold, round)) / static_cast<double>(gap);
  // A sensor without a hold may skip some rounds, as it does live.
  return Weight{hold == 0 && share > 0.5 ? 1 : std::min(1.0, share), id, gap};
}

double in_seconds(Micros length) { return static_cast<double>(length / millisecond) / 1000; }

std::set<std::string> zones_of(const Campus& campus, const Survey& survey, const Dialect& dialect) {
  std::set<std::string> names;
  if (!dialect.time_zone.empty()) names.insert(dialect.time_zone);
  for (const SensorId id : survey.sensors) {
    const Tags tags = sensor_tags(campus, id);
    if (const auto zone = tags.find("time_zone"); zone != tags.end()) names.insert(zone->second);
  }
  return names;
}

}  // namespace

std::optional<std::string> skew_by_holds(const Campus& campus, const Survey& survey,
                                         const Timeline& timeline) {
  struct Spread {
    Weight least;
    Weight most;
    bool has_hold = false;
  };
  std::map<SeriesId, Spread> by_series;
  for (const SensorId id : survey.sensors) {
    const std::optional<Weight> weight = weight_of(campus, survey, timeline, id);
    if (!weight) continue;
    Spread& spread = by_series.try_emplace(campus.sensors[id].series, *weight, *weight).first->second;
    if (weight->share < spread.least.share) spread.least = *weight;
    if (weight->share > spread.most.share) spread.most = *weight;
    spread.has_hold |= campus.sensors[id].hold != 0;
  }
  for (const auto& [least, most, has_hold] : std::views::values(by_series)) {
    if (!has_hold || most.share <= least.share * tolerated_ratio) continue;
    return fmt::format(
        "{} has a value only every {} s here, which its hold does not bridge, so {} would count {:.3g} times "
        "as "
        "often in their mean. Give --hold {} to hold each value that long, --hold 0 to count each once, or "
        "--hold campus to go on as it is",
        shown(campus.sensors[least.sensor].name), in_seconds(least.gap),
        shown(campus.sensors[most.sensor].name), most.share / least.share,
        in_seconds(std::max(least.gap, most.gap)));
  }
  return std::nullopt;
}

std::optional<std::string> skew_of_days(const Campus& campus, const Survey& survey, const Timeline& timeline,
                                        const Dialect& dialect) {
  if (!survey.timed || !survey.earliest || timeline.interval <= negligible_round) return std::nullopt;
  for (const std::string& name : zones_of(campus, survey, dialect)) {
    const std::optional<absl::TimeZone> zone = find_zone(name);
    if (!zone || longest_round_for_days(*zone, timeline.origin, *survey.earliest) % timeline.interval == 0)
      continue;
    const auto day_of = [&](Micros time) { return absl::ToCivilDay(absl::FromUnixMicros(time), *zone); };
    for (const Micros time : survey.times()) {
      const Micros start = timeline.origin + timeline.round_of(time) * timeline.interval;
      if (day_of(start) >= day_of(time)) continue;
      const Micros midnight = absl::ToUnixMicros(absl::FromCivil(day_of(time), *zone));
      return fmt::format(
          "midnight in the time zone {} falls inside a round, so the reading of {} would count in the day "
          "before. Give --leeway {} to count readings from midnight on in the next round, or --leeway 0 to "
          "go on",
          shown(name), format_time(time), in_seconds(start + timeline.interval - midnight));
    }
  }
  return std::nullopt;
}

}  // namespace grove::send
