#include "model/campus/numbering.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

void require_storable_size(std::size_t bytes) {
  if (bytes <= max_stored_campus_bytes) return;
  throw UserError(
      fmt::format("the campus takes over {} MiB when it is stored, with each series' tags spelt out: "
                  "use shorter names and tags, or fewer in \"group_by\"",
                  max_stored_campus_bytes >> 20));
}

std::vector<SeriesOwner> a_sensor_of_each_series(const Campus& campus) {
  std::vector<SeriesOwner> owners(campus.series.size());
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    owners[sensor.series] = {campus.lasting_name(id), sensor.hold != 0};
  });
  return owners;
}

}  // namespace

Numbering::Numbering(Campus& campus) : campus_(campus) {
  const std::vector<SeriesOwner> sensors = a_sensor_of_each_series(campus);
  campus.series.for_each([&](SeriesId id, const Series& series) {
    series_.try_emplace(key_of(series.metric, series.group, sensors[id]), id);
  });
  for (const Tags& tags : campus.tag_sets) tag_sets_.try_emplace(tags, tag_sets_.size());
}

Numbering::SeriesKey Numbering::key_of(MetricId metric, const Tags& group, SeriesOwner sensor) const {
  if (campus_.metrics[metric].kind != MetricKind::counter) return {metric, group, "", false};
  return {metric, group, std::string(sensor.name), sensor.is_held};
}

SeriesId Numbering::series(MetricId metric, const Tags& group, SeriesOwner sensor) {
  const auto [entry, added] = series_.try_emplace(key_of(metric, group, sensor), campus_.series.size());
  if (added) {
    require_at_most(++series_count_, max_series, "series");
    count_bytes(group);
    campus_.series.push_back({metric, group, 0});
  }
  return entry->second;
}

// Each series has its own copy of its segment's tags, so a small file could otherwise fill the memory.
void Numbering::count_bytes(const Tags& tags) {
  for (const auto& [name, value] : tags) tag_bytes_ += name.size() + value.size();
  require_storable_size(tag_bytes_);
}

void require_storable(const Campus& campus) { require_storable_size(encode_numbered(campus).size()); }

std::uint32_t Numbering::tag_set(const Tags& tags) {
  const auto [entry, added] = tag_sets_.try_emplace(tags, campus_.tag_sets.size());
  if (added) campus_.tag_sets.push_back(tags);
  return entry->second;
}

void append_sensors(Campus& campus, const Sensor& sensor, std::size_t first, std::size_t count) {
  if (count == 0) campus.sensors.push_back(sensor);
  for (std::size_t index = 0; index < count; ++index) {
    campus.sensors.push_back(sensor);
    campus.sensors.back().name += std::to_string(first + index);
  }
}

void count_sensors_in_service(Campus& campus) {
  campus.series.for_each([&](SeriesId id, const Series&) { campus.series[id].sensor_count = 0; });
  campus.segments.for_each([&](SegmentId id, const Segment&) { campus.segments[id].sensors.clear(); });
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (sensor.retired()) return;
    ++campus.series[sensor.series].sensor_count;
    Segment& segment = campus.segments[sensor.segment];
    if (!campus.is_slice() || !segment.is_foreign()) segment.sensors.push_back(id);
  });
}

void require_at_most(std::size_t count, std::size_t limit, std::string_view what) {
  if (count > limit)
    throw UserError(fmt::format("the campus has {} {}, past the limit of {}", count, what, limit));
}

std::uint64_t count_steps(Decimal min, Decimal max, Decimal resolution) {
  if (resolution.units <= 0) throw UserError("\"resolution\" must be above 0");
  const std::uint32_t scale = std::max({min.scale, max.scale, resolution.scale});
  const auto low = units_at(min, scale);
  const auto high = units_at(max, scale);
  const auto step = units_at(resolution, scale);
  if (!low || !high || !step) {
    throw UserError(
        fmt::format("its range could overflow: at its resolution, a value needs more than {} digits",
                    max_decimal_digits));
  }
  if (*high <= *low) throw UserError("\"max\" must be above \"min\"");
  const Int128 steps = (*high - *low) / *step;
  if (steps == 0) throw UserError(R"("resolution" is wider than the range from "min" to "max")");
  if (steps > Int128{max_steps}) {
    throw UserError(
        fmt::format("its sums could overflow: the range has {} steps, and the limit is 2^53; narrow it or "
                    "coarsen \"resolution\"",
                    steps));
  }
  return static_cast<std::uint64_t>(steps);
}

std::vector<std::uint64_t> band_edges_of(const std::vector<Decimal>& bands, Decimal min, Decimal resolution,
                                         std::uint64_t steps) {
  if (bands.size() > max_band_edges)
    throw UserError(
        fmt::format("\"bands\" has {} edges, past the limit of {}", bands.size(), max_band_edges));
  std::vector<std::uint64_t> edges;
  for (const Decimal edge : bands) {
    const auto refusal = [&](std::string_view cause) {
      return UserError(fmt::format("the edge {} of \"bands\" {}", to_string(edge), cause));
    };
    const std::uint32_t scale = std::max({min.scale, edge.scale, resolution.scale});
    const auto low = units_at(min, scale);
    const auto value = units_at(edge, scale);
    const auto step = units_at(resolution, scale);
    if (!low || !value || !step) throw refusal("has too many digits");
    if (*value <= *low) throw refusal("must be above \"min\"");
    const Int128 first = (*value - *low + *step - 1) / *step;
    if (first > Int128{steps}) throw refusal("is above the highest reading");
    if (!edges.empty() && first <= Int128{edges.back()})
      throw refusal("must be above the one before it, with room for a reading between them");
    edges.push_back(static_cast<std::uint64_t>(first));
  }
  return edges;
}

}  // namespace grove
