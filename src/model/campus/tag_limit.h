#pragma once

#include "model/campus/tag_choice.h"
#include "model/campus/tag_history.h"

namespace grove {

// Accents may be in any Unicode form.
bool has_in_any_form(const std::set<std::string>& names, const std::string& name);
bool admits(const TagChoice& choice, const Tags& tags);

// What a reader may know of a campus who is limited to the sensors that have some tags. A round goes by the
// tags of its own version of the campus.
struct VisiblePart {
  // In these versions a sensor had the tags, or lacked them.
  struct Stretch {
    SensorId sensor = 0;
    std::uint32_t first_version = 0;
    std::uint32_t end_version = 0;
    bool has_tags = false;
  };

  VisiblePart(const Campus& campus, const TagHistory& history, const TagChoice& limit);

  // By series: whether a sensor of it has ever had the tags.
  std::vector<bool> series;
  // If not, the groups of the series settle everything, and no change in place can matter.
  bool asks_sensors = false;
  // A sensor in service that lacks the tags, in a series with one that has them.
  std::optional<SensorId> intruder;
  // Of each such series in which a sensor has ever lacked them. Sensors with the same past share a stretch.
  std::map<SeriesId, std::vector<Stretch>> shared;
};

}  // namespace grove
