#pragma once

#include <array>

#include "contract/sensor_record.h"
#include "model/campus/campus_file.h"
#include "sim/network.h"

// The campus of a run. Its names tell who serves each segment, and what kind of device each sensor is.
namespace grove::sim {

// A segment's name starts with its owner: a gateway's letter, or this.
inline constexpr char direct_owner = 'p';
inline char owner_of(std::string_view segment) { return segment.empty() ? '\0' : segment.front(); }

inline constexpr std::string_view untimed_prefix = "untimed";
inline constexpr std::string_view sparkplug_prefix = "plant.edge.d";
// A sensor's name ends with it.
contract::Sensor number_of(std::string_view sensor);

// A value is `least` and so many of `step`.
struct Scale {
  std::int64_t least = 0;
  std::int64_t step = 1;
};
Scale scale_of(const Metric& metric);

// Of a metric that has bands.
inline constexpr std::array<std::int64_t, 3> lower_edges{0, 300'000'000, 700'000'000};

struct SitePlan {
  bool has_second_gateway = false;
  bool has_direct_segment = false;
  bool has_broker = false;
  bool has_holds = false;
};

CampusFile random_site(const SitePlan& plan, Micros round_period, Random& random);
// Returns what it has changed.
std::string edit_site(CampusFile& file, const SitePlan& plan, Random& random);

}  // namespace grove::sim
