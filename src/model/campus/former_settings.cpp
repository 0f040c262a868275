#include "model/campus/former_settings.h"

#include <fmt/format.h>

#include <charconv>
#include <unordered_map>
#include <unordered_set>

#include "base/bytes.h"

namespace grove {
namespace {

constexpr Micros undated = 0;
constexpr Micros longest_lateness = 366 * (86'400 * second);

Calibration calibration_of(const Sensor& sensor) {
  return sensor.calibration ? *sensor.calibration : Calibration();
}

template <class Value>
void date(std::map<std::uint32_t, Formers<Value>>& by_id, Micros unix_time) {
  for (auto& [id, formers] : by_id) {
    if (auto newest = formers.extract(undated)) {
      // An earlier edit may have had a clock that was ahead.
      formers.erase(formers.lower_bound(unix_time), formers.end());
      formers[unix_time] = std::move(newest.mapped());
    }
    formers.erase(formers.begin(), formers.lower_bound(unix_time - longest_lateness));
  }
  std::erase_if(by_id, [](const auto& each) { return each.second.empty(); });
}

// Any other former calibration differs from the one that followed it.
std::optional<Micros> noted_removal_of(const Campus& campus, SensorId id) {
  const auto formers = campus.former_calibrations.find(id);
  if (formers == campus.former_calibrations.end() || !campus.sensors[id].retired()) return std::nullopt;
  const auto& [until, last] = *formers->second.rbegin();
  return last == calibration_of(campus.sensors[id]) ? std::optional(until) : std::nullopt;
}

void pass_on_to_new_ids(const Campus& current, Campus& campus) {
  std::map<std::string_view, SensorId> last_ids;
  for (const auto& [id, formers] : campus.former_calibrations) last_ids[campus.lasting_name(id)] = id;
  for (SensorId id = current.sensors.size(); id < campus.sensors.size(); ++id) {
    const auto last = last_ids.find(campus.lasting_name(id));
    if (last == last_ids.end()) continue;
    Formers<Calibration> formers = campus.former_calibrations.at(last->second);
    if (const std::optional<Micros> removal = noted_removal_of(current, last->second))
      formers.erase(*removal);
    if (!formers.empty()) campus.former_calibrations[id] = std::move(formers);
  }
}

// A number from before the edit can be read under the new id only if that has the same unit.
bool has_same_unit(const Metric& one, const Metric& other) {
  return one.name == other.name && one.unit == other.unit;
}

void keep_those_of_replaced_sensors(const Campus& current, Campus& next) {
  std::unordered_map<std::string_view, SensorId> last_ids;
  current.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    // The settings of one that an earlier edit removed did not last until this one.
    if (!sensor.retired() && next.sensors[id].retired()) last_ids[next.lasting_name(id)] = id;
  });
  for (SensorId id = current.sensors.size(); id < next.sensors.size(); ++id) {
    const auto last = last_ids.find(next.lasting_name(id));
    if (last == last_ids.end() || !has_same_unit(current.metric_of(last->second), next.metric_of(id)))
      continue;
    const Calibration former = calibration_of(current.sensors[last->second]);
    if (former != calibration_of(next.sensors[id])) next.former_calibrations[id][undated] = former;
    const MetricId metric = next.series[next.sensors[id].series].metric;
    const std::vector<Decimal>& codes = current.metric_of(last->second).error_codes;
    if (metric >= current.metrics.size() && codes != next.metrics[metric].error_codes)
      next.former_error_codes[metric][undated] = codes;
  }
}

// A row from before a removal was measured by the removed sensor, and not by the one that takes its name.
void keep_those_of_removed_sensors(const Campus& current, Campus& next) {
  std::map<std::uint32_t, Micros> removals;  // By campus version.
  for (const auto& [id, formers] : current.former_calibrations) {
    if (const std::optional<Micros> time = noted_removal_of(current, id)) {
      Micros& latest = removals[current.sensors[id].retired_in];
      latest = std::max(latest, *time);
    }
  }
  if (removals.empty() || next.sensors.size() == current.sensors.size()) return;
  std::unordered_map<std::string_view, SensorId> last_ids;
  current.sensors.for_each([&](SensorId id, const Sensor&) { last_ids[current.lasting_name(id)] = id; });
  for (SensorId id = current.sensors.size(); id < next.sensors.size(); ++id) {
    const auto last = last_ids.find(next.lasting_name(id));
    if (last == last_ids.end()) continue;
    const Sensor& removed = current.sensors[last->second];
    const auto removal = removals.find(removed.retired_in);
    if (removal == removals.end() || removal->second == undated) continue;
    Calibration former = calibration_of(removed);
    const std::string& unit = current.metric_of(last->second).unit;
    if (former.unit.empty() && unit != next.metric_of(id).unit) former.unit = unit;
    if (former != calibration_of(next.sensors[id])) next.former_calibrations[id][removal->second] = former;
  }
}

std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(text.size(), word.size() + 1));
  return word;
}

std::uint64_t take_number(std::string_view& text, std::uint64_t end) {
  const std::string_view word = take_word(text);
  std::uint64_t number = end;
  const bool is_whole = std::from_chars(word.begin(), word.end(), number).ptr == word.end();
  require_format(is_whole && number < end, "a stored former setting has an impossible id or time");
  return number;
}

Decimal take_decimal(std::string_view& text) {
  const std::optional<Decimal> number = parse_decimal(take_word(text));
  require_format(number.has_value(), "a stored former setting is not a number");
  return *number;
}

}  // namespace

void keep_former_settings(const Campus& current, Campus& next) {
  current.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (sensor.calibration != next.sensors[id].calibration &&
        calibration_of(sensor) != calibration_of(next.sensors[id]))
      next.former_calibrations[id][undated] = calibration_of(sensor);
  });
  pass_on_to_new_ids(current, next);
  keep_those_of_removed_sensors(current, next);
  keep_those_of_replaced_sensors(current, next);
  for (MetricId id = 0; id < current.metrics.size(); ++id) {
    if (current.metrics[id].error_codes != next.metrics[id].error_codes)
      next.former_error_codes[id][undated] = current.metrics[id].error_codes;
  }
}

void keep_time_of_removals(Campus& campus) {
  std::unordered_set<std::string_view> later_names;
  for (SensorId id = campus.sensors.size(); id-- > 0;) {
    const Sensor& sensor = campus.sensors[id];
    if (sensor.added_in == campus.version) {
      later_names.insert(campus.lasting_name(id));
    } else if (sensor.retired_in == campus.version && !later_names.contains(campus.lasting_name(id))) {
      campus.former_calibrations[id][undated] = calibration_of(sensor);
      return;
    }
  }
}

bool has_undated_settings(const Campus& campus) {
  const auto is_undated = [](const auto& each) { return each.second.contains(undated); };
  return std::ranges::any_of(campus.former_calibrations, is_undated) ||
         std::ranges::any_of(campus.former_error_codes, is_undated);
}

void date_former_settings(Campus& campus, Micros unix_time) {
  date(campus.former_calibrations, unix_time);
  date(campus.former_error_codes, unix_time);
}

Tags addresses_with_former_settings(const Campus& campus) {
  Tags all = campus.addresses;
  for (const auto& [id, formers] : campus.former_calibrations) {
    for (const auto& [until, former] : formers) {
      all[fmt::format("=sensor {} {}", id, until)] =
          fmt::format("{} {} {}", to_string(former.scale), to_string(former.offset), former.unit);
    }
  }
  for (const auto& [id, formers] : campus.former_error_codes) {
    for (const auto& [until, codes] : formers) {
      std::string& text = all[fmt::format("=metric {} {}", id, until)];
      for (const Decimal code : codes) text += to_string(code) + ' ';
    }
  }
  return all;
}

void take_former_settings_from_addresses(Campus& campus) {
  std::erase_if(campus.addresses, [&](const auto& entry) {
    std::string_view name = entry.first;
    std::string_view text = entry.second;
    const std::string_view kind = take_word(name);
    if (kind != "=sensor" && kind != "=metric") return false;
    const auto id = take_number(name, kind == "=sensor" ? campus.sensors.size() : campus.metrics.size());
    const auto until = static_cast<Micros>(take_number(name, never));
    if (kind == "=sensor") {
      Calibration& former = campus.former_calibrations[id][until];
      former.scale = take_decimal(text);
      former.offset = take_decimal(text);
      former.unit = text;
    } else {
      std::vector<Decimal>& codes = campus.former_error_codes[id][until];
      while (!text.empty()) codes.push_back(take_decimal(text));
    }
    return true;
  });
}

}  // namespace grove
