#include "sim_gateway/site_plan.h"

#include <fmt/core.h>

#include <algorithm>

#include "sim/edits.h"
#include "sim_gateway/diary.h"

namespace grove::sim {
namespace {

using SegmentEntry = CampusFile::SegmentEntry;

// Takes out the entries that are the gateways'.
template <class Entry>
std::vector<Entry> split_off(std::vector<Entry>& entries) {
  const auto is_theirs = [](const Entry& entry) { return is_for_gateways(entry.name); };
  std::vector<Entry> taken;
  std::ranges::copy_if(entries, std::back_inserter(taken), is_theirs);
  std::erase_if(entries, is_theirs);
  return taken;
}

SegmentEntry new_segment(const CampusFile& file, std::size_t number, Random& random) {
  SegmentEntry segment = random.among(file.segments);
  segment.name = fmt::format("{}{}", gateway_prefix, number);
  segment.sensors.clear();
  return segment;
}

CampusFile::SensorEntry new_sensor(std::string_view prefix, const std::vector<SegmentEntry>& segments,
                                   Random& random) {
  std::string name;
  const auto has_it = [&](const SegmentEntry& segment) {
    return std::ranges::count(segment.sensors, name, &CampusFile::SensorEntry::name) > 0;
  };
  while (name.empty() || std::ranges::any_of(segments, has_it))
    name = fmt::format("{}d{}", prefix, random.below(1'000'000));
  return {name, random.pick({"gw-plain", "gw-plain", "gw-ranged", "gw-held", "gw-held", "gw-held-ranged"})};
}

std::string_view edit_segments(std::vector<SegmentEntry>& segments, const CampusFile& rest, Random& random) {
  const std::uint64_t kind = random.below(8);
  if (kind < 2) segments.push_back(new_segment(rest, segments.size(), random));
  auto& target = (kind < 2 ? segments.back() : random.among(segments)).sensors;
  auto& source = random.among(segments).sensors;
  if (kind == 0 || kind == 2 || kind == 3 || source.empty()) {
    target.push_back(new_sensor("", segments, random));
    return kind < 2 ? "adds a gateway's segment" : "adds a gateway's sensor";
  }
  const auto chosen = source.begin() + static_cast<std::ptrdiff_t>(random.below(source.size()));
  const CampusFile::SensorEntry sensor = std::move(*chosen);
  // A Sparkplug message is a success though one of its metrics names no sensor.
  const bool retires = kind == 4 && source.size() > 1 && !sensor.name.starts_with(sparkplug_prefix);
  source.erase(chosen);
  if (!retires) target.push_back(sensor);
  return retires ? "retires a gateway's sensor" : "moves a gateway's sensor";
}

}  // namespace

void add_gateway_segments(CampusFile& file, bool has_broker, Random& random) {
  const Micros hold = random.pick({3, 10, 40}) * *file.round_period;
  const auto add_metric = [&](std::string_view name, std::optional<Micros> held_for, bool has_extremes) {
    file.metrics.push_back(
        {std::string(name), "", {least_value}, {-least_value - 1}, {1}, {}, held_for, has_extremes});
  };
  add_metric("gw-plain", std::nullopt, false);
  add_metric("gw-ranged", std::nullopt, true);
  add_metric("gw-held", hold, false);
  add_metric("gw-held-ranged", hold, true);
  add_metric(untimed_metric, std::nullopt, false);

  std::vector<SegmentEntry> segments;
  for (int left = random.pick({1, 2, 2, 3}); left > 0; --left) {
    segments.push_back(new_segment(file, segments.size(), random));
    segments.back().sensors.push_back(new_sensor("", segments, random));
  }
  segments.front().sensors.front().metric = "gw-plain";
  const auto scatter = [&](std::string_view prefix, std::int64_t count) {
    for (; count > 0; --count) random.among(segments).sensors.push_back(new_sensor(prefix, segments, random));
  };
  scatter("", random.between(0, 6));
  if (has_broker && random.one_in(2)) scatter(fmt::format("{}edge.", sparkplug_prefix), random.between(2, 4));
  if (has_broker && random.one_in(2))
    random.among(segments).sensors.push_back({"untimed", std::string(untimed_metric)});
  file.segments.insert(file.segments.end(), segments.begin(), segments.end());
}

std::string_view edit_site(CampusFile& file, Random& random) {
  std::vector<SegmentEntry> segments = split_off(file.segments);
  const std::vector<CampusFile::MetricEntry> metrics = split_off(file.metrics);
  const std::string_view change =
      random.one_in(4) ? edit_campus(file, random) : edit_segments(segments, file, random);
  file.segments.insert(file.segments.end(), segments.begin(), segments.end());
  file.metrics.insert(file.metrics.end(), metrics.begin(), metrics.end());
  return change;
}

}  // namespace grove::sim
