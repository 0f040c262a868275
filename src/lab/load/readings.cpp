#include "lab/load/readings.h"

#include <cmath>

#include "model/moments/source_sensor.h"

namespace grove::load {
namespace {

using check::random_at;

// Independent sequences of one seed.
enum Sequence : std::uint64_t { dead_sensors, late_sensors, latenesses, skips, first_life };

// In [0, 1).
double fraction_at(std::uint64_t key, std::uint64_t position) {
  return static_cast<double>(random_at(key, position) >> 11) * 0x1p-53;
}

// A little under the middle of the range, such as 22 degC in -40..125, with a slow swing and some noise.
std::uint64_t plausible_value(Round round, const LoadSensor& sensor, std::uint64_t key) {
  const double swing = std::sin(static_cast<double>(round) / 800 + 6 * fraction_at(sensor.series, 0));
  const double place = 0.36 + 0.02 * fraction_at(0, sensor.id) + 0.01 * fraction_at(sensor.series, 1) +
                       0.008 * swing + 0.004 * fraction_at(key, sensor.id);
  return static_cast<std::uint64_t>(place * static_cast<double>(sensor.steps));
}

}  // namespace

std::string building_of(const Campus& campus, SegmentId id) {
  const Segment& segment = campus.segments[id];
  const auto tag = segment.tags.find("building");
  return tag != segment.tags.end() ? tag->second : campus.nodes[segment.relays.front()].name;
}

std::vector<Lane> lanes_of(const Campus& campus, const check::Census& census, SegmentId segment,
                           const LoadOptions& options) {
  const auto draw = [&](Sequence sequence, SensorId id) {
    return fraction_at(random_at(options.seed, sequence), id);
  };
  std::vector<Lane> lanes;
  for (const SensorId id : campus.segments[segment].sensors) {
    const LoadSensor sensor{.id = id,
                            .series = census.at(campus.sensors[id].name),
                            .steps = campus.metric_of(id).steps,
                            .dead = options.untidy && draw(dead_sensors, id) < dead_share};
    const bool late = options.untidy && !sensor.dead && draw(late_sensors, id) < late_share;
    if (!lanes.empty() && !late && !options.source_per_sensor && lanes.front().lateness == 0) {
      lanes.front().sensors.push_back(sensor);
      continue;
    }
    const auto lateness =
        least_lateness + static_cast<Micros>(draw(latenesses, id) * (most_lateness - least_lateness));
    lanes.push_back({segment, building_of(campus, segment), {sensor}, late ? lateness : 0});
    if (!late && lanes.front().lateness > 0) std::swap(lanes.front(), lanes.back());
  }
  // At full speed late sensors trail the first lane, so it cannot be late itself.
  if (!lanes.empty()) lanes.front().lateness = 0;
  return lanes;
}

Readings::Readings(const LoadOptions& options, unsigned life)
    : value_key_(random_at(options.seed, first_life + life)),
      skip_key_(random_at(options.seed, skips)),
      untidy_(options.untidy),
      plausible_(options.plausible) {}

template <class Draw>
check::Fingerprint Readings::fill_with(Round round, std::span<const LoadSensor> sensors,
                                       std::span<std::uint64_t> values, Draw draw) const {
  constexpr auto skip_below = static_cast<std::uint64_t>(skipped_share * 0x1p64);
  const std::uint64_t skip_key = random_at(skip_key_, round);
  const bool untidy = untidy_;
  check::Fingerprint fingerprint;
  for (std::size_t index = 0; index < sensors.size();) {
    const check::SeriesKey series = sensors[index].series;
    check::Sums sums;
    for (; index < sensors.size() && sensors[index].series == series; ++index) {
      const LoadSensor& sensor = sensors[index];
      if (untidy && (sensor.dead || random_at(skip_key, sensor.id) < skip_below)) [[unlikely]] {
        values[index] = no_reading;
      } else {
        sums.add(values[index] = draw(sensor));
      }
    }
    fingerprint.add(round, series, sums);
  }
  return fingerprint;
}

check::Fingerprint Readings::fill(Round round, std::span<const LoadSensor> sensors,
                                  std::span<std::uint64_t> values) const {
  const std::uint64_t key = random_at(value_key_, round);
  if (plausible_) {
    return fill_with(round, sensors, values,
                     [=](const LoadSensor& sensor) { return plausible_value(round, sensor, key); });
  }
  return fill_with(round, sensors, values, [key](const LoadSensor& sensor) {
    return static_cast<std::uint64_t>(Uint128{random_at(key, sensor.id)} * (sensor.steps + 1) >> 64);
  });
}

}  // namespace grove::load
