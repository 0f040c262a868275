#include "sim_gateway/site_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "sim_gateway/scene.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

using SensorEntry = CampusFile::SensorEntry;

constexpr std::int64_t highest_value = 2 * Scene::value_count;
constexpr Scale coarse{-1000, 2};

void rescale(CampusFile::MetricEntry& metric, Scale scale) {
  metric.min = {scale.least};
  metric.max = {highest_value};
  metric.resolution = {scale.step};
}

Tags random_group(Random& random) { return {{"room", random.pick({"x", "y", "z"})}}; }

Micros random_hold(const CampusFile& file, const SitePlan& plan, Random& random) {
  return plan.has_holds ? random.pick({0, 0, 3, 10, 40}) * *file.round_period : 0;
}

void add_sensor(CampusFile& file, CampusFile::SegmentEntry& segment, std::string_view prefix,
                std::uint64_t number, const SitePlan& plan, Random& random) {
  segment.sensors.push_back({.name = fmt::format("{}{}", prefix, number),
                             .metric = random.among(file.metrics).name,
                             .tags = random_group(random),
                             .hold = prefix == untimed_prefix ? 0 : random_hold(file, plan, random)});
}

CampusFile::SegmentEntry& add_segment(CampusFile& file, char owner, Random& random) {
  std::vector relays{random.among(file.relays), random.among(file.relays)};
  if (relays[0] == relays[1]) relays.pop_back();
  file.segments.push_back(
      {fmt::format("{}{}", owner, file.segments.size()), relays, random.pick({0.1, 10.0})});
  return file.segments.back();
}

// A sensor may come back under a name that was removed.
std::string add_any_sensor(CampusFile& file, const SitePlan& plan, Random& random) {
  CampusFile::SegmentEntry& segment = random.among(file.segments);
  add_sensor(file, segment, "d", random.below(14), plan, random);
  return fmt::format("adds {} to {}", segment.sensors.back().name, segment.name);
}

}  // namespace

contract::Sensor number_of(std::string_view sensor) {
  contract::Sensor number = 0;
  std::from_chars(&sensor[sensor.find_first_of("0123456789")], std::to_address(sensor.end()), number);
  return number;
}

Scale scale_of(const Metric& metric) { return metric.steps == highest_value ? Scale{} : coarse; }

CampusFile random_site(const SitePlan& plan, Micros round_period, Random& random) {
  const Micros grace = random.pick({1, 4}) * second;
  CampusFile file{
      .name = "site", .grace = grace, .outage = grace, .round_period = round_period, .group_by = {"room"}};
  file.metrics = {{.name = "plain"}, {.name = "ranged", .has_extremes = true}};
  file.metrics.back().bands = {{lower_edges[1]}, {lower_edges[2]}};
  for (CampusFile::MetricEntry& metric : file.metrics) rescale(metric, {});
  for (int left = random.pick({1, 1, 2, 3}); left > 0; --left) {
    const std::string name = fmt::format("r{}", file.relays.size());
    if (!file.relays.empty())
      file.links.push_back({name, random.among(file.relays), random.pick({0.1, 10.0})});
    if (file.relays.empty() || random.one_in(2))
      file.links.push_back({name, file.collector, random.pick({0.1, 10.0})});
    file.relays.push_back(name);
  }
  std::string owners(random.between(1, 2), 'a');
  if (plan.has_second_gateway) owners += 'b';
  if (plan.has_direct_segment) owners += direct_owner;
  std::uint64_t number = 0;
  for (const char owner : owners) {
    CampusFile::SegmentEntry& segment = add_segment(file, owner, random);
    for (std::int64_t left = owner == direct_owner ? 1 : random.between(1, 3); left > 0; --left)
      add_sensor(file, segment, "d", number++, plan, random);
  }
  if (plan.has_broker && random.one_in(2))
    add_sensor(file, file.segments.front(), untimed_prefix, 20, plan, random);
  for (int left = plan.has_broker && random.one_in(3) ? 2 : 0; left > 0; --left)
    add_sensor(file, file.segments.front(), sparkplug_prefix, 20 + left, plan, random);
  return file;
}

std::string edit_site(CampusFile& file, const SitePlan& plan, Random& random) {
  const std::uint64_t kind = random.below(12);
  const char owner = owner_of(random.among(file.segments).name);
  if (kind == 0 && owner != direct_owner) add_segment(file, owner, random);
  CampusFile::SegmentEntry& source = random.among(file.segments);
  if (source.sensors.empty() || kind > 9) return add_any_sensor(file, plan, random);
  std::swap(random.among(source.sensors), source.sensors.back());
  SensorEntry& sensor = source.sensors.back();
  const std::string name = sensor.name;
  if (kind == 9) {
    CampusFile::MetricEntry& metric = random.among(file.metrics);
    rescale(metric, metric.min == Decimal{} ? coarse : Scale{});
    return "rescales " + metric.name;
  }
  if (kind == 8 && !name.starts_with(untimed_prefix)) {
    sensor.hold = random_hold(file, plan, random);
    return fmt::format("holds {} for {} ms", name, *sensor.hold / millisecond);
  }
  CampusFile::SegmentEntry& target = kind == 0 ? file.segments.back() : random.among(file.segments);
  // An edge node has one broker, and its message is a success though one of its metrics names no sensor.
  const bool must_stay =
      (name.starts_with(sparkplug_prefix) && (kind == 5 || owner_of(target.name) != 'a')) ||
      (name.starts_with(untimed_prefix) && owner_of(target.name) == direct_owner);
  // Gateways that ask for the same sensors become one.
  const bool is_last = &source == &file.segments.front() && source.sensors.size() == 1;
  if (kind > 5 || must_stay || is_last) {
    sensor.tags = random_group(random);
    if (kind == 7) sensor.metric = random.among(file.metrics).name;
    return "regroups " + name;
  }
  SensorEntry moved = std::move(sensor);
  source.sensors.pop_back();
  if (kind == 5) return "removes " + name;
  target.sensors.push_back(std::move(moved));
  tally(Sight::move, owner_of(source.name) != owner_of(target.name));
  return fmt::format("moves {} to {}", name, target.name);
}

}  // namespace grove::sim
