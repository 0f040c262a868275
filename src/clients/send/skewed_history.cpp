#include "clients/send/skewed_history.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "io/tabular/time_zone.h"
#include "model/campus/json_value.h"
#include "model/campus/lookup.h"
#include "model/campus/zone_fit.h"

namespace grove::send {
namespace {

constexpr double tolerated_ratio = 1.1;
constexpr double longest_gap = 1e9 * second;

struct Weight {
  double share = 0;  // Of the rounds, those in which the sensor would count.
  SensorId sensor = 0;
  Micros gap = 0;
};

Weight weight_of(const Campus& campus, SensorId id, Micros gap, Micros round) {
  const Micros hold = campus.sensors[id].hold;
  const double share = static_cast<double>(std::max(hold, round)) / static_cast<double>(gap);
  // A sensor without a hold may skip some rounds, as it does live.
  return {hold == 0 && share > 0.5 ? 1 : std::min(1.0, share), id, gap};
}

// The sensors of a series that would count least and most often.
struct Spread {
  Weight least;
  Weight most;
  bool has_hold = false;
};

double in_seconds(Micros length) { return std::ceil(static_cast<double>(length) / millisecond) / 1000; }

std::string choices(Micros gap) {
  return fmt::format(
      "give --hold {} to hold each value that long, --hold 0 to count each once, or --hold campus to go on "
      "as it is",
      in_seconds(gap));
}

// History may come file by file, and the files of a series' other sensors are likely to be as coarse.
std::optional<std::string> skew_against_other_files(const Campus& campus, const Survey& survey,
                                                    const std::map<SeriesId, Spread>& by_series,
                                                    Micros round) {
  std::vector<bool> is_here(campus.sensors.size());
  for (const SensorId id : survey.sensors) is_here[id] = true;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& other = campus.sensors[id];
    const auto spread = by_series.find(other.series);
    if (is_here[id] || other.retired() || spread == by_series.end()) continue;
    const Weight& own = spread->second.least;
    const double ratio = weight_of(campus, id, own.gap, round).share / own.share;
    if (own.share * tolerated_ratio >= 1 || std::max(ratio, 1 / ratio) <= tolerated_ratio) continue;
    return fmt::format(
        "{} has a value only every {} s here, which its hold does not bridge. {} has another hold, so with "
        "such history one of them would count more often in their mean. For all their files, {}",
        shown(campus.sensors[own.sensor].name), in_seconds(own.gap), shown(other.name), choices(own.gap));
  }
  return std::nullopt;
}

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
  const Micros round = survey.timed ? timeline.interval : campus.round_period;
  std::map<SeriesId, Spread> by_series;
  for (const SensorId id : survey.sensors) {
    const std::optional<double> usual = survey.extent_of(id).usual_gap();
    if (!usual) continue;
    const double gap = std::clamp(*usual * static_cast<double>(survey.timed ? 1 : round), 1.0, longest_gap);
    const Weight weight = weight_of(campus, id, static_cast<Micros>(gap), round);
    Spread& spread = by_series.try_emplace(campus.sensors[id].series, weight, weight).first->second;
    if (weight.share < spread.least.share) spread.least = weight;
    if (weight.share > spread.most.share) spread.most = weight;
    spread.has_hold |= campus.sensors[id].hold != 0;
  }
  for (const auto& [least, most, has_hold] : std::views::values(by_series)) {
    if (!has_hold || most.share <= least.share * tolerated_ratio) continue;
    return fmt::format(
        "{} has a value only every {} s here, which its hold does not bridge, so {} would count {:.3g} times "
        "as "
        "often in their mean. To send it, {}",
        shown(campus.sensors[least.sensor].name), in_seconds(least.gap),
        shown(campus.sensors[most.sensor].name), most.share / least.share,
        choices(std::max(least.gap, most.gap)));
  }
  return survey.timed ? skew_against_other_files(campus, survey, by_series, round) : std::nullopt;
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
