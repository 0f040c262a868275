#pragma once

#include "results/timeline.h"

namespace grove {

// It names the zone whose clocks a sensor's local hours follow.
inline constexpr const char* zone_tag = "time_zone";

// The values that one tag has had on each sensor, through all edits. It may outlive the timeline.
class SensorLabels {
 public:
  // It holds until the next one's version.
  struct Label {
    std::uint32_t first_version = 0;
    std::string_view value;  // Empty if the sensor had none.
    // A sensor's first value also stands for the time before it was given. For that time, these say in which
    // version that was, and in which series the sensor was then. Otherwise the version is 0.
    std::uint32_t given_in = 0;
    SeriesId given_to = 0;

    auto operator<=>(const Label&) const = default;
  };

  SensorLabels(const Timeline& timeline, std::string name);

  // In order, from version 1 on, since an id may count outside the versions of its service. The ids that
  // edits of the metric or of group_by have given to a sensor in one place share their labels.
  std::vector<Label> of(SensorId id) const;
  // If so, the two have the same series, service and labels. Neighbours mostly do.
  bool is_like_the_one_before(SensorId id) const;

 private:
  // Before this version, the sensor had this value.
  struct Change {
    SensorId sensor = 0;
    std::uint32_t version = 0;
    std::string_view former;
  };

  std::span<const Change> changes_of(SensorId id) const;
  std::optional<SensorId> former_id_in_place(SensorId id) const;
  std::optional<SensorId> next_id_in_place(SensorId id) const;

  std::shared_ptr<const Campus> campus_;
  std::shared_ptr<const Namesakes> namesakes_;
  std::shared_ptr<const TagHistory> history_;
  std::string name_;
  std::vector<Change> changes_;  // In order of sensor, and then of version.
};

}  // namespace grove
