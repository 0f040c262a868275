#include "results/local_hours.h"

#include <fmt/format.h>

#include "io/tabular/time_zone.h"
#include "results/calendar.h"
#include "results/sensor_labels.h"
#include "results/series_index.h"

namespace grove {
namespace {

using Member = store::Columns::Member;

// Stretches and series are read so many at a time, which bounds the memory.
constexpr std::size_t stretches_at_once = 512;
constexpr std::size_t series_at_once = 32;

// A retired sensor may have been another tenant's.
std::string name_in_error(const Sensor& sensor) { return sensor.retired() ? "a former sensor" : sensor.name; }

// By series. Retired sensors speak only for a series that has no others.
std::vector<std::string> zone_names(const Timeline& timeline, std::span<const SeriesId> series) {
  const Campus& campus = *timeline.campus;
  std::vector<bool> is_wanted(campus.series.size());
  for (const SeriesId id : series) is_wanted[id] = true;
  std::vector<const Sensor*> firsts(campus.series.size());
  std::vector<std::string> names(campus.series.size());
  // A selection refuses the rounds since an edit made them differ.
  const auto column = timeline.index->column(timeline, LocalHours::zone_tag);
  for (const TagColumn::PastSplit& split : column->past_splits) {
    if (split.end_version != 0 || split.first_version == 1) continue;
    is_wanted[split.series] = false;
    if (const std::string* const agreed = column->values[split.series]) names[split.series] = *agreed;
  }
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (!is_wanted[sensor.series] || (sensor.retired() && campus.series[sensor.series].sensor_count != 0))
      continue;
    const std::string_view name = label_of(timeline, id, LocalHours::zone_tag);
    if (const Sensor* first = firsts[sensor.series]; first != nullptr && name != names[sensor.series]) {
      throw UserError(
          fmt::format("local times need one zone for a series, but {} and {} differ in the tag '{}'",
                      name_in_error(*first), name_in_error(sensor), LocalHours::zone_tag));
    }
    firsts[sensor.series] = &sensor;
    names[sensor.series] = name;
  }
  return names;
}

// Runs of rounds that count, and the row to which each is added.
struct Stretches {
  std::vector<RoundRange> rounds;
  std::vector<std::size_t> rows;
};

void add_stretches(const View& view, std::span<const Member> members, const Stretches& stretches,
                   store::Table& out) {
  store::Table part;
  for (std::size_t first = 0; first < members.size(); first += series_at_once) {
    std::vector<SeriesId> series(std::min(series_at_once, members.size() - first));
    for (std::size_t i = 0; i < series.size(); ++i) series[i] = members[first + i].series;
    read_windows(view, store::Columns::each_of(series), stretches.rounds, part);
    for (std::size_t stretch = 0; stretch < stretches.rows.size(); ++stretch) {
      for (std::size_t i = 0; i < series.size(); ++i)
        out.cells.add(stretches.rows[stretch] * out.column_count + members[first + i].column,
                      part.at(stretch, i));
    }
  }
}

}  // namespace

std::set<std::string> zones_of(const Timeline& timeline, std::span<const SeriesId> series) {
  const Campus& campus = *timeline.campus;
  const std::vector<std::string> names = zone_names(timeline, series);
  std::set<std::string> zones;
  for (const SeriesId id : series) {
    if (!names[id].empty()) {
      zones.emplace(names[id]);
      continue;
    }
    const auto speaks = [&](const Sensor& sensor) {
      return sensor.series == id && (!sensor.retired() || campus.series[id].sensor_count == 0);
    };
    if (const auto sensor = std::ranges::find_if(campus.sensors, speaks); sensor != campus.sensors.end()) {
      throw UserError(fmt::format("local times need the tag '{}' on every sensor, and {} has none",
                                  LocalHours::zone_tag, name_in_error(*sensor)));
    }
  }
  return zones;
}

LocalHours::LocalHours(Hours hours, absl::TimeZone zone, const Timeline& timeline,
                       std::span<const SeriesId> series)
    : hours_(std::move(hours)), zones_{zone}, zone_of_(timeline.campus->series.size()) {
  const std::vector<std::string> names = zone_names(timeline, series);
  std::map<std::string_view, std::uint32_t> known{{"", 0}};
  for (const SeriesId id : series) {
    const auto [place, is_new] = known.try_emplace(names[id], zones_.size());
    zone_of_[id] = place->second;
    if (!is_new) continue;
    const std::optional<absl::TimeZone> own = find_zone(names[id]);
    if (!own)
      throw UserError(
          fmt::format("the tag {}={} must name a zone such as Europe/Brussels", zone_tag, names[id]));
    zones_.push_back(*own);
  }
}

RoundSet LocalHours::within(const Timeline& timeline, RoundRange rounds, absl::TimeZone zone) const {
  RoundSet found;
  for (const auto& [first, end] :
       hours_.between(timeline.start_of(rounds.first), timeline.start_of(rounds.end), zone))
    found.add({timeline.first_round_at(first), timeline.first_round_at(end)});
  return found;
}

std::vector<RoundSet> LocalHours::within(const Timeline& timeline, RoundRange rounds) const {
  std::vector<RoundSet> found;
  found.reserve(zones_.size());
  for (const absl::TimeZone zone : zones_) found.push_back(within(timeline, rounds, zone));
  return found;
}

Micros LocalHours::grain(const Timeline& timeline) const {
  Micros grain = hours_.grain();
  for (const absl::TimeZone zone : zones_) grain = std::gcd(grain, grain_of_offsets(zone, timeline));
  return grain;
}

void LocalHours::read(const View& view, const store::Columns& columns, std::span<const RoundRange> windows,
                      store::Table& out) const {
  out = {{windows.begin(), windows.end()}, columns.count()};
  out.cells.resize(windows.size() * columns.count());
  std::map<std::size_t, std::vector<Member>> by_zone;
  for (const Member member : columns.members()) by_zone[zone_of(member.series)].push_back(member);
  for (const auto& [zone, members] : by_zone) {
    Stretches stretches;
    for (std::size_t row = 0; row < windows.size(); ++row) {
      const RoundSet counted = within(*view.timeline, windows[row], zones_[zone]);
      for (const RoundRange rounds : counted.ranges()) {
        stretches.rounds.push_back(rounds);
        stretches.rows.push_back(row);
        if (stretches.rows.size() == stretches_at_once)
          add_stretches(view, members, std::exchange(stretches, {}), out);
      }
    }
    if (!stretches.rows.empty()) add_stretches(view, members, stretches, out);
  }
}

}  // namespace grove
