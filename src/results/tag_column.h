#pragma once

#include <set>

#include "results/sensor_labels.h"

namespace grove {

// One tag of every series of a campus: the value in its group, or else those of its sensors. So a floor knows
// its building.
struct TagColumn {
  // A label that sensors of a series had while they were in service, up to this version.
  struct Stretch {
    SensorLabels::Label label;
    std::uint32_t end_version = 0;

    auto operator<=>(const Stretch&) const = default;
  };
  struct Past {
    bool has_several_values = false;
    std::set<Stretch> stretches;
  };

  // `ignored` is by series, or empty. The sensors of those series have no say, which saves much where they
  // differ.
  TagColumn(const Timeline& timeline, const std::string& name, const std::vector<bool>& ignored = {});
  TagColumn(const TagColumn&) = delete;

  // Those that may have had one of the values, in any Unicode form. In order.
  std::vector<SeriesId> series_with(const std::set<std::string>& wanted) const;
  // The key of `series_by_value` for a sensor's value, or null if that is empty.
  const std::string* key_of(std::string_view value) const;

  SensorLabels labels;
  // If so, sensors have no say, and no edit changes a series' value.
  bool is_in_every_group = false;
  std::map<std::string, std::vector<SeriesId>, std::less<>> series_by_value;
  // By series: one of those keys, or null. It means nothing for a series that has had several values.
  std::vector<const std::string*> values;
  // Only of the series that have had several values, or whose value was given late.
  std::map<SeriesId, Past> pasts;

 private:
  const std::string* add_value(SeriesId series, std::string_view value);
  void ask_sensors(const Campus& campus, const std::string& name, const std::vector<bool>& ignored);
  void add_stretches(const Campus& campus);

  std::multimap<std::string, const std::string*> values_by_normal_form_;  // Only those that are not ASCII.
};

}  // namespace grove
