#include "lab/generate/generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/errors.h"
#include "lab/generate/layouts.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

constexpr std::size_t max_sensors_per_segment = 120;

struct UsualMetric {
  const char* name;
  const char* unit;
  const char* abbreviation;
  Decimal min;
  Decimal max;
  Decimal resolution;
  std::size_t weight;
};

constexpr std::array<UsualMetric, max_generated_metrics> metric_kinds{{
    {"temperature", "degC", "t", {-40}, {125}, {1, 2}, 6},
    {"humidity", "%RH", "rh", {0}, {100}, {1, 2}, 4},
    {"co2", "ppm", "co2", {0}, {10'000}, {1}, 2},
    {"occupancy", "", "occ", {0}, {1}, {1}, 2},
    {"power", "W", "w", {-50'000}, {50'000}, {25, 2}, 1},
    {"energy", "kWh", "kwh", {0}, {1'000'000'000}, {1, 3}, 1},
}};

// Whole shares of `total`, in proportion to the weights.
std::vector<std::size_t> apportion(std::size_t total, const std::vector<std::size_t>& weights) {
  const std::size_t all = std::reduce(weights.begin(), weights.end());
  std::vector<std::size_t> shares;
  std::size_t weight_so_far = 0;
  std::size_t given = 0;
  for (const std::size_t weight : weights) {
    weight_so_far += weight;
    shares.push_back((total * weight_so_far + all / 2) / all - given);
    given += shares.back();
  }
  return shares;
}

// Most floors are offices with a few dozen sensors, and a few are laboratories with hundreds.
std::vector<std::size_t> sensors_by_floor(std::size_t sensors, std::size_t floors, Dice& dice) {
  std::vector<std::size_t> weights(floors);
  for (std::size_t& weight : weights) weight = dice.chance(8) ? dice.between(100, 400) : dice.between(5, 70);
  const std::size_t least = sensors >= floors ? 1 : 0;
  std::vector<std::size_t> shares = apportion(sensors - least * floors, weights);
  for (std::size_t& share : shares) share += least;
  return shares;
}

void add_segments(const Floor& floor, std::size_t sensors, const CampusShape& shape, Dice& dice,
                  CampusFile& file) {
  std::vector<std::size_t> metric_weights(shape.metrics);
  for (std::size_t i = 0; i < shape.metrics; ++i) metric_weights[i] = metric_kinds[i].weight;
  for (std::size_t index = 0; sensors > 0; ++index) {
    const std::size_t size = std::min(sensors, max_sensors_per_segment);
    sensors -= size;
    auto& segment = file.segments.emplace_back();
    segment.name = fmt::format("{}-s{}", floor.relay, index);
    segment.relays = {floor.relay};
    if (!floor.backup.empty()) segment.relays.push_back(floor.backup);
    segment.mbps = shape.segment_mbps;
    segment.tags = {{"building", floor.building},
                    {"floor", std::to_string(floor.level)},
                    {"tenant", fmt::format("t{:02}", dice.below(shape.tenants))}};
    const std::vector<std::size_t> counts = apportion(size, metric_weights);
    for (std::size_t i = 0; i < counts.size(); ++i) {
      if (counts[i] == 0) continue;
      segment.sensors.push_back({fmt::format("{}-{}", segment.name, metric_kinds[i].abbreviation),
                                 metric_kinds[i].name,
                                 counts[i],
                                 {}});
    }
  }
}

std::vector<std::string> tags_of(Grouping grouping) {
  if (grouping == Grouping::building) return {"building"};
  if (grouping == Grouping::floor) return {"building", "floor"};
  if (grouping == Grouping::tenant) return {"tenant"};
  return {};
}

void require_count(std::size_t count, std::size_t most, std::string_view what) {
  if (count < 1 || count > most)
    throw UserError(fmt::format("the number of {} must be from 1 to {}", what, most));
}

}  // namespace

CampusFile generate_campus(const CampusShape& shape) {
  require_count(shape.sensors, max_sensors, "sensors");
  require_count(shape.relays, max_relays, "relays");
  require_count(shape.metrics, max_generated_metrics, "metrics");
  require_count(shape.tenants, max_series, "tenants");
  CampusFile file;
  file.name = fmt::format("generated-{}", shape.seed);
  file.group_by = tags_of(shape.grouping);
  for (std::size_t i = 0; i < shape.metrics; ++i) {
    const UsualMetric& kind = metric_kinds[i];
    file.metrics.push_back({kind.name, kind.unit, kind.min, kind.max, kind.resolution, {}});
  }
  Dice dice(shape.seed);
  const std::vector<Floor> floors = lay_out(shape, dice, file);
  const std::vector<std::size_t> sensors = sensors_by_floor(shape.sensors, floors.size(), dice);
  for (std::size_t i = 0; i < floors.size(); ++i) add_segments(floors[i], sensors[i], shape, dice, file);
  return file;
}

}  // namespace grove
