#include "results/series_parts.h"

#include <fmt/format.h>

#include <numeric>
#include <ranges>
#include <utility>

#include "base/nearest_word.h"
#include "results/sensor_series.h"
#include "results/series_index.h"

namespace grove {
namespace {

constexpr RoundRange all_rounds{0, no_round};

bool is_among(const std::set<std::string>& values, const std::string* value) {
  return value != nullptr && has_in_any_form(values, *value);
}

// Those in which a sensor of the series had one of the values, or with `among` false, none of them.
RoundSet rounds_with(const TagRounds& tag, SeriesId series, const std::set<std::string>& values, bool among) {
  const TagRounds::ByValue* const changes = tag.changes_of(series);
  if (changes == nullptr)
    return is_among(values, tag.value_in(0, series)) == among ? RoundSet(all_rounds) : RoundSet();
  RoundSet found;
  for (const auto& [value, rounds] : *changes) {
    if (is_among(values, value) == among) found.add_all(rounds);
  }
  return found;
}

// An entry of the column's `series_by_value`.
bool is_known(const TagRounds& tag, const std::pair<const std::string, std::vector<SeriesId>>& value) {
  return std::ranges::any_of(value.second, [&](SeriesId id) { return tag.has_had(id, &value.first); });
}

std::string advice_for(const std::string& value, const std::set<std::string>& known) {
  constexpr std::size_t max_listed = 10;
  if (const auto nearest = nearest_word(value, known)) return fmt::format("did you mean '{}'?", *nearest);
  const std::size_t listed = std::min(known.size(), max_listed);
  const auto end = std::next(known.begin(), static_cast<std::ptrdiff_t>(listed));
  return fmt::format("the campus has {}{}.",
                     known.empty() ? "none" : fmt::to_string(fmt::join(known.begin(), end, ", ")),
                     listed == known.size() ? "" : fmt::format(" and {} more", known.size() - listed));
}

}  // namespace

SeriesParts::SeriesParts(const Timeline& timeline, const Filter& filter, const VisibleSeries& visible)
    : campus_(*timeline.campus),
      filter_(filter),
      visible_(visible),
      kept_(filter.group_by.value_or(std::vector<std::string>())) {
  for (const std::string& name : std::views::keys(filter.tags))
    tags_.try_emplace(name, timeline, name, visible);
  for (const std::string& name : kept_) tags_.try_emplace(name, timeline, name, visible);
  for (const auto& [name, tag] : tags_) {
    if (!tag.column().is_in_every_group &&
        std::ranges::none_of(tag.column().series_by_value, std::bind_front(is_known, std::cref(tag))))
      throw UserError(fmt::format("no sensor has a tag '{}'", name));
  }
  if (!filter.sensors.empty()) {
    SensorSeries::Found found =
        timeline.index->sensor_series(campus_).find(filter.sensors, timeline, visible);
    of_sensors_ = std::move(found.own);
    shared_rounds = std::move(found.shared_rounds);
  }
  const std::vector<SeriesId> series = candidates();
  parts.reserve(series.size());
  const bool are_whole = visible.hidden.empty() && std::ranges::all_of(tags_, [](const auto& each) {
                           return each.second.column().pasts.empty();
                         });
  for (const SeriesId id : series) are_whole ? parts.push_back({id}) : add_parts(id);
}

std::vector<SeriesId> SeriesParts::candidates() const {
  std::vector<SeriesId> series(filter_.tags.empty() && filter_.sensors.empty() ? campus_.series.size() : 0);
  std::iota(series.begin(), series.end(), 0);
  if (!filter_.sensors.empty()) series = of_sensors_;
  for (bool is_first = filter_.sensors.empty(); const auto& [name, values] : filter_.tags) {
    std::vector<SeriesId> tagged = tag(name).column().series_with(values);
    if (!std::exchange(is_first, false))
      std::erase_if(tagged, [&](SeriesId id) { return !std::ranges::binary_search(series, id); });
    series = std::move(tagged);
  }
  std::erase_if(series, [&](SeriesId id) {
    return !visible_.has(id) ||
           (!filter_.metrics.empty() &&
            !has_in_any_form(filter_.metrics, campus_.metrics[campus_.series[id].metric].name));
  });
  return series;
}

void SeriesParts::add_parts(SeriesId series) {
  const auto found = visible_.hidden.find(series);
  const RoundSet hidden = found == visible_.hidden.end() ? RoundSet() : found->second;
  if (std::ranges::none_of(tags_,
                           [&](const auto& each) { return each.second.column().pasts.contains(series); }))
    return parts.push_back({series, 0, hidden});
  const std::vector<RoundSet> pieces =
      divide(series, exact_rounds(series, difference(wanted_rounds(series), hidden)));
  for (const RoundSet& rounds : pieces)
    parts.push_back({series, rounds.ranges().front().first, difference(RoundSet(all_rounds), rounds)});
  if (pieces.empty() && visible_.mixed.contains(series)) only_mixed.push_back(series);
}

RoundSet SeriesParts::wanted_rounds(SeriesId series) const {
  RoundSet rounds(all_rounds);
  for (const auto& [name, values] : filter_.tags)
    rounds = intersection(rounds, rounds_with(tag(name), series, values, true));
  return rounds;
}

// The page groups all rounds by the campus's group_by. So where an earlier series mixed the values of such a
// tag, its row has no value, and is not refused.
bool SeriesParts::has_joined_group_by(const std::string& name) const {
  return std::ranges::count(campus_.group_by, name) > 0;
}

RoundSet SeriesParts::exact_rounds(SeriesId series, const RoundSet& wanted) {
  RoundSet exact = wanted;
  const auto refuse = [&](const std::string& name, const RoundSet& rounds) {
    const RoundSet split = intersection(wanted, rounds);
    if (split.empty()) return;
    split_rounds[name].add_all(split);
    exact = difference(exact, split);
  };
  for (const auto& [name, values] : filter_.tags) refuse(name, rounds_with(tag(name), series, values, false));
  for (const std::string& name : kept_) {
    if (const TagRounds::ByValue* changes = tag(name).changes_of(series);
        changes != nullptr && !has_joined_group_by(name))
      refuse(name, overlap_of(*changes));
  }
  return exact;
}

std::vector<RoundSet> SeriesParts::divide(SeriesId series, RoundSet rounds) const {
  std::vector<RoundSet> pieces;
  if (!rounds.empty()) pieces.push_back(std::move(rounds));
  for (const std::string& name : kept_) {
    const TagRounds::ByValue* const changes = tag(name).changes_of(series);
    if (changes == nullptr) continue;
    const RoundSet overlap = overlap_of(*changes);
    for (RoundSet& rest : std::exchange(pieces, {})) {
      for (const auto& [value, of_value] : *changes) {
        RoundSet own = difference(intersection(of_value, rest), overlap);
        if (value == nullptr || own.empty()) continue;
        rest = difference(rest, own);
        pieces.push_back(std::move(own));
      }
      if (!rest.empty()) pieces.push_back(std::move(rest));
    }
  }
  return pieces;
}

std::string SeriesParts::hint() const {
  for (const auto& [name, values] : filter_.tags) {
    const TagRounds& own = tag(name);
    const auto& by_value = own.column().series_by_value;
    for (const std::string& value : values) {
      if (const auto found = by_value.find(value); found != by_value.end() && is_known(own, *found)) continue;
      std::set<std::string> known;
      for (const auto& other : by_value) {
        if (is_known(own, other)) known.insert(known.end(), other.first);
      }
      if (has_in_any_form(known, value)) continue;
      constexpr std::size_t max_quoted_bytes = 256;
      return fmt::format("No series has {}='{}': {}", name, value.size() > max_quoted_bytes ? "..." : value,
                         advice_for(value, known));
    }
  }
  return "";
}

}  // namespace grove
