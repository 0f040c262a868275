#pragma once

#include "model/campus/campus.h"
#include "model/campus/tag_choice.h"

namespace grove {

// Accents may be in any Unicode form.
bool has_in_any_form(const std::set<std::string>& names, const std::string& name);
bool admits(const TagChoice& choice, const Tags& tags);

// What a reader may know of a campus who is limited to the sensors that have some tags.
struct VisiblePart {
  VisiblePart(const Campus& campus, const TagChoice& limit);

  // By series: whether all its sensors in service have the tags. If it has none, all that it ever had.
  std::vector<bool> series;
  // A sensor in service that lacks the tags, in a series with one that has them.
  std::optional<SensorId> intruder;
  // The retired sensors of visible series that lack the tags. The rounds before they left have their
  // readings.
  std::vector<SensorId> former_intruders;
};

}  // namespace grove
