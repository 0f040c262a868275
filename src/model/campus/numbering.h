#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

#include "model/campus/campus.h"

namespace grove {

inline constexpr std::size_t max_stored_campus_bytes = std::size_t{255} << 20;

// What tells apart the series of a counter that have the same group. The rules for rises differ for held
// values, so a sensor that gains or loses its hold gets another series, and its earlier rises stand.
struct SeriesOwner {
  std::string_view name;  // The lasting one.
  bool is_held = false;
};

// Gives ids to series and tag sets, appending to the campus those that it lacks.
class Numbering {
 public:
  explicit Numbering(Campus& campus);

  SeriesId series(MetricId metric, const Tags& group, SeriesOwner sensor);
  std::uint32_t tag_set(const Tags& tags);

 private:
  using SeriesKey = std::tuple<MetricId, Tags, std::string, bool>;

  SeriesKey key_of(MetricId metric, const Tags& group, SeriesOwner sensor) const;
  void count_bytes(const Tags& tags);

  Campus& campus_;
  // Of what it has appended.
  std::size_t series_count_ = 0;
  std::size_t tag_bytes_ = 0;
  std::map<SeriesKey, SeriesId> series_;
  std::map<Tags, std::uint32_t> tag_sets_;
};

// Appends `count` sensors like this one, with numbers from `first` on after its name, or with 0 just this
// one.
void append_sensors(Campus& campus, const Sensor& sensor, std::size_t first, std::size_t count);

// Derives Segment::sensors and Series::sensor_count from the sensors.
void count_sensors_in_service(Campus& campus);

// Throws UserError if the campus has more than `limit` of `what`.
void require_at_most(std::size_t count, std::size_t limit, std::string_view what);

// Throws UserError if the campus does not fit into one entry of the collector's log.
void require_storable(const Campus& campus);

// The steps from a metric's min to its max. Throws UserError, without naming the metric, if its range is
// wrong.
std::uint64_t count_steps(Decimal min, Decimal max, Decimal resolution);
// Metric::band_edges, for a range that has so many steps. Throws UserError unless each band can have a
// reading.
std::vector<std::uint64_t> band_edges_of(const std::vector<Decimal>& bands, Decimal min, Decimal resolution,
                                         std::uint64_t steps);

}  // namespace grove
