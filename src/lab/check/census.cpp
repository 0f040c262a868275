#include "lab/check/census.h"

#include <nlohmann/json.hpp>

namespace grove::check {
namespace {

using nlohmann::json;

SeriesKey absorb(SeriesKey key, std::string_view text) {
  for (const unsigned char letter : text) key = random_at(key, letter);
  return random_at(key, 256 + text.size());
}

std::string tag_of(const json& sensor, const json& segment, const std::string& tag) {
  const bool own = sensor.contains("tags") && sensor["tags"].contains(tag);
  const json& value = (own ? sensor : segment).at("tags").at(tag);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

SeriesKey series_key(const std::string& metric, const std::map<std::string, std::string>& group) {
  SeriesKey key = absorb(0, metric);
  for (const auto& [tag, value] : group) key = absorb(absorb(key, tag), value);
  return key;
}

Census take_census(std::string_view campus_json) {
  const json campus = json::parse(campus_json);
  const auto group_by = campus.value("group_by", std::vector<std::string>{});
  Census census;
  for (const json& segment : campus.at("segments")) {
    for (const json& sensor : segment.at("sensors")) {
      std::map<std::string, std::string> group;
      for (const std::string& tag : group_by) group[tag] = tag_of(sensor, segment, tag);
      const SeriesKey key = series_key(sensor.at("metric"), group);
      const std::string name = sensor.at("name");
      if (!sensor.contains("count")) census[name] = key;
      for (unsigned index = 0, count = sensor.value("count", 0U); index < count; ++index) {
        census[name + "." + std::to_string(index)] = key;
      }
    }
  }
  return census;
}

}  // namespace grove::check
