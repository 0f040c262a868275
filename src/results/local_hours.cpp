#include "results/local_hours.h"

#include <fmt/format.h>

#include "io/tabular/time_zone.h"
#include "results/calendar.h"

namespace grove {
namespace {

using Member = store::Columns::Member;

// Stretches and series are read so many at a time, which bounds the memory.
constexpr std::size_t stretches_at_once = 512;
constexpr std::size_t series_at_once = 32;

absl::TimeZone zone_named(const std::string& name) {
  if (const std::optional<absl::TimeZone> zone = find_zone(name)) return *zone;
  throw UserError(fmt::format("the tag {}={} must name a zone such as Europe/Brussels", zone_tag, name));
}

// Runs of rounds that count, and the row to which each is added.
struct Stretches {
  std::vector<RoundRange> rounds;
  std::vector<std::size_t> rows;
};

void add_stretches(const View& view, std::span<const Member> members, const ChosenColumns::LeftOut& left_out,
                   const Stretches& stretches, store::Table& out) {
  store::Table part;
  for (std::size_t first = 0; first < members.size(); first += series_at_once) {
    std::vector<SeriesId> series(std::min(series_at_once, members.size() - first));
    ChosenColumns::LeftOut own_left_out;
    for (std::uint32_t i = 0; i < series.size(); ++i) {
      series[i] = members[first + i].series;
      if (const auto found = left_out.find({series[i], members[first + i].column}); found != left_out.end())
        own_left_out[{series[i], i}] = found->second;
    }
    read_windows(view, {store::Columns::each_of(series), std::move(own_left_out)}, stretches.rounds, part);
    for (std::size_t stretch = 0; stretch < stretches.rows.size(); ++stretch) {
      for (std::size_t i = 0; i < series.size(); ++i)
        out.cells.add(stretches.rows[stretch] * out.column_count + members[first + i].column,
                      part.at(stretch, i));
    }
  }
}

}  // namespace

LocalHours::LocalHours(Hours hours, absl::TimeZone zone, const TagRounds& zones,
                       std::span<const SeriesId> series)
    : hours_(std::move(hours)), zones_{{{{0, no_round}, zone}}}, zone_of_(zones.column().values.size()) {
  const auto clocks_of = [&](const std::string* name) {
    return name == nullptr || name->empty() ? zone : zone_named(*name);
  };
  std::map<const std::string*, std::uint32_t> by_name{{nullptr, 0}};
  for (const SeriesId id : series) {
    const TagRounds::ByValue* const changes = zones.changes_of(id);
    if (changes == nullptr) {
      const auto [place, is_new] = by_name.try_emplace(zones.value_in(0, id), zones_.size());
      if (is_new) zones_.push_back({{{0, no_round}, clocks_of(place->first)}});
      zone_of_[id] = place->second;
      continue;
    }
    Zone own;
    for (const auto& [name, rounds] : *changes) {
      for (const RoundRange run : rounds.ranges()) own.emplace_back(run, clocks_of(name));
    }
    zone_of_[id] = std::ranges::find(zones_, own) - zones_.begin();
    if (zone_of_[id] == zones_.size()) zones_.push_back(std::move(own));
  }
}

RoundSet LocalHours::within(const Timeline& timeline, RoundRange rounds, const Zone& zone) const {
  RoundSet found;
  for (const auto& [run, clocks] : zone) {
    const RoundRange both = intersection(rounds, run);
    if (both.empty()) continue;
    for (const auto& [first, end] :
         hours_.between(timeline.start_of(both.first), timeline.start_of(both.end), clocks))
      found.add({timeline.first_round_at(first), timeline.first_round_at(end)});
  }
  return found;
}

std::vector<RoundSet> LocalHours::within(const Timeline& timeline, RoundRange rounds) const {
  std::vector<RoundSet> found;
  found.reserve(zones_.size());
  for (const Zone& zone : zones_) found.push_back(within(timeline, rounds, zone));
  return found;
}

Micros LocalHours::grain(const Timeline& timeline) const {
  Micros grain = hours_.grain();
  for (const Zone& zone : zones_) {
    for (const auto& [run, clocks] : zone) grain = std::gcd(grain, grain_of_offsets(clocks, timeline));
  }
  return grain;
}

void LocalHours::read(const View& view, const ChosenColumns& columns, std::span<const RoundRange> windows,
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
          add_stretches(view, members, columns.left_out, std::exchange(stretches, {}), out);
      }
    }
    if (!stretches.rows.empty()) add_stretches(view, members, columns.left_out, stretches, out);
  }
}

}  // namespace grove
