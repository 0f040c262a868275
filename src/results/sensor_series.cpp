#include "results/sensor_series.h"

#include <fmt/format.h>

#include <utility>

#include "model/campus/names.h"
#include "results/series_index.h"

namespace grove {
namespace {

std::size_t hash_of(std::string_view name) {
  return is_ascii(name) ? std::hash<std::string_view>()(name)
                        : std::hash<std::string_view>()(normalized(name));
}

}  // namespace

SensorSeries::SensorSeries(const Campus& campus) : campus_(campus), is_shared_(campus.series.size()) {
  std::vector<std::string_view> owners(campus.series.size());
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const std::string_view lasting = campus.lasting_name(id);
    by_hash_.emplace_back(hash_of(lasting), id);
    if (lasting != sensor.name) by_hash_.emplace_back(hash_of(sensor.name), id);
    const std::string_view earlier = std::exchange(owners[sensor.series], lasting);
    if (!earlier.empty() && earlier != lasting && !campus.metric_of(id).has_series_per_sensor())
      is_shared_[sensor.series] = true;
  });
  std::ranges::sort(by_hash_);
}

std::vector<SensorId> SensorSeries::ids_of(std::string_view name) const {
  const std::string key = normalized(name);
  std::vector<SensorId> ids;
  for (const auto& [hash, id] :
       std::ranges::equal_range(by_hash_, hash_of(name), {}, &std::pair<std::size_t, SensorId>::first)) {
    if (normalized(campus_.sensors[id].name) == key || normalized(campus_.lasting_name(id)) == key)
      ids.push_back(id);
  }
  return ids;
}

SensorSeries::Found SensorSeries::find(const std::set<std::string>& names, const Timeline& timeline,
                                       const VisibleSeries& visible) const {
  const auto is_hidden = [&](SensorId id) { return !visible.has(campus_.sensors[id].series); };
  Found found;
  for (const std::string& name : names) {
    std::vector<SensorId> named = ids_of(name);
    std::erase_if(named, is_hidden);
    if (named.empty()) throw UserError(fmt::format("there is no sensor '{:.256}'", name));
    const std::string_view lasting = campus_.lasting_name(named.back());
    for (const SensorId id : ids_of(lasting)) {
      const Sensor& sensor = campus_.sensors[id];
      if (is_hidden(id) || campus_.lasting_name(id) != lasting) continue;
      if (!is_shared_[sensor.series]) {
        found.own.push_back(sensor.series);
        continue;
      }
      RoundSet& rounds = found.shared_rounds[name];
      rounds.add({timeline.rounds_of(sensor.added_in).first,
                  sensor.retired() ? timeline.rounds_of(sensor.retired_in).first : no_round});
      rounds.add_all(timeline.rounds_stood_in(id));
    }
  }
  std::ranges::sort(found.own);
  found.own.erase(std::unique(found.own.begin(), found.own.end()), found.own.end());
  return found;
}

void require_own_series(const std::map<std::string, RoundSet>& shared_rounds, RoundRange rounds) {
  for (const auto& [name, shared] : shared_rounds) {
    if (rounds.empty() || !shared.overlaps(rounds)) continue;
    if (shared.end() < unsettled_end) {
      throw UserError(
          fmt::format("the sensor '{}' shared its series with others before round {}, so start there", name,
                      shared.end()));
    }
    throw UserError(fmt::format(
        R"(the sensor '{}' shares its series with others: give its metric "per_sensor": true to keep it apart)",
        name));
  }
}

const SensorSeries& SeriesIndex::sensor_series(const Campus& campus) {
  std::call_once(named_, [&] { sensor_series_ = std::make_shared<SensorSeries>(campus); });
  return *sensor_series_;
}

}  // namespace grove
