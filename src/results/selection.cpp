#include "results/selection.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "results/meter_layout.h"
#include "results/sensor_series.h"
#include "results/series_index.h"

namespace grove {
namespace {

using Part = SeriesParts::Part;

UserError lasting_split(const Campus& campus, const std::string& name, const RoundSet& split) {
  const Round since = split.ranges().back().first;
  return UserError(
      fmt::format("the tag '{}' differs within a series, as the campus's group_by is [{}]{}", name,
                  fmt::join(campus.group_by, ", "),
                  since == 0 ? "" : fmt::format(": it has since round {}, so end there", since)));
}

Tags tags_of(const Part& part, const std::vector<std::string>& names, const SeriesParts& chosen) {
  Tags tags;
  for (const std::string& name : names) {
    if (const std::string* const value = chosen.tag(name).value_in(part.first, part.series))
      tags.emplace(name, *value);
  }
  return tags;
}

// Splits the parts' groups by `key_of`. Groups are numbered in order of their first series.
template <class KeyOf>
void split_groups(std::span<const Part> parts, std::vector<std::uint32_t>& places, KeyOf key_of) {
  using Key = std::pair<std::uint32_t, std::invoke_result_t<KeyOf, const Part&>>;
  // Neighbours mostly have the same key.
  std::vector<std::pair<Key, std::size_t>> runs;  // With their ends.
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (const Key key{places[i], key_of(parts[i])}; runs.empty() || runs.back().first != key)
      runs.emplace_back(key, 0);
    runs.back().second = i + 1;
  }
  absl::flat_hash_map<Key, std::uint32_t> numbers;
  numbers.reserve(runs.size());
  for (std::size_t i = 0; const auto& [key, end] : runs) {
    const std::uint32_t place = numbers.try_emplace(key, numbers.size()).first->second;
    for (; i < end; ++i) places[i] = place;
  }
}

// The place of each part's group.
std::vector<std::uint32_t> places_of(const SeriesParts& chosen, const Timeline& timeline,
                                     const Filter& filter) {
  const Campus& campus = *timeline.campus;
  const std::vector<MetricId> quantities = quantities_of(campus);
  std::vector<std::uint32_t> places(chosen.parts.size());
  split_groups(chosen.parts, places,
               [&](const Part& part) { return quantities[campus.series[part.series].metric]; });
  if (filter.group_by) {
    for (const std::string& name : *filter.group_by) {
      split_groups(chosen.parts, places, [&tag = chosen.tag(name)](const Part& part) {
        return tag.value_in(part.first, part.series);
      });
    }
  } else {
    split_groups(chosen.parts, places,
                 [groups = timeline.index->groups(campus)](const Part& part) { return groups[part.series]; });
  }
  return places;
}

}  // namespace

const RoundSet& Selection::Group::left_out_of(SeriesId id) const {
  static const RoundSet none;
  if (left_out == nullptr) return none;
  const auto found = left_out->find(id);
  return found == left_out->end() ? none : found->second;
}

// It waits for no series that has left it. But an edit may bring that back, so it never runs ahead of all.
Round Selection::Group::complete_end(const View& view) const {
  Round end = no_round;
  Round furthest = 0;
  for (const SeriesId id : series) {
    Round own = view.complete_end(id);
    if (meters != nullptr) {
      for (const SeriesId other : meters->series_of_counter(id))
        own = std::min(own, view.complete_end(other));
    }
    furthest = std::max(furthest, own);
    end = std::min(end, settled_end_of_gap(left_out_of(id), own));
  }
  return std::min(end, furthest);
}

void Selection::require_exact_from(Round first, Round end) const {
  visible_.require({first, end});
  require_own_series(shared_rounds_, {first, end});
  for (const auto& [name, split] : split_rounds_) {
    const RoundSet met = intersection(split, RoundSet({first, end}));
    if (met.empty()) continue;
    const Round split_end = split.first_missing(met.end() - 1);
    if (split_end == no_round) throw lasting_split(*timeline_->campus, name, split);
    if (split_end == unsettled_end) {
      throw UserError(fmt::format(
          "the tag '{}' differs within a series from round {} until a source has followed an edit", name,
          split.ranges().back().first));
    }
    throw UserError(
        fmt::format("from round {} to before round {} a series did not keep the values of '{}' apart, so ask "
                    "for other rounds, or leave that tag out",
                    met.ranges().front().first, split_end, name));
  }
}

void Selection::require_whole(const View& view, RoundRange rounds,
                              std::span<const std::uint32_t> places) const {
  std::vector<SeriesId> chosen = only_mixed_;
  for (std::size_t i = 0; i < places.size() && !visible_.mixed.empty(); ++i)
    chosen.insert(chosen.end(), groups_[places[i]].series.begin(), groups_[places[i]].series.end());
  visible_.require_whole(view, rounds, chosen);
}

void Selection::require_exact_now() const {
  for (const auto& [name, split] : split_rounds_) {
    if (split.end() == no_round) throw lasting_split(*timeline_->campus, name, split);
  }
}

std::vector<Round> Selection::regroupings(const Filter& filter) const {
  std::vector<std::string> names = filter.group_by.value_or(std::vector<std::string>());
  for (const auto& [name, values] : filter.tags) names.push_back(name);
  if (filter.hours) names.emplace_back(zone_tag);
  std::set<Round> rounds;
  for (const std::string& name : names) {
    for (const auto& [series, past] : timeline_->index->column(*timeline_, name)->pasts) {
      for (const TagColumn::Stretch& stretch : past.stretches) {
        if (stretch.label.given_in != 0 && visible_.has(series))
          rounds.insert(timeline_->rounds_of(stretch.label.given_in).first);
      }
    }
  }
  return {rounds.begin(), rounds.end()};
}

Selection::Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter)
    : timeline_(std::move(timeline)), visible_(*timeline_, filter.limit.get()) {
  filter.check_metrics(*timeline_->campus, visible_);
  SeriesParts chosen(*timeline_, filter, visible_);
  hint_ = chosen.hint();
  if (hint_.empty()) hint_ = visible_.hint();
  add_groups(filter, chosen);
  split_rounds_ = std::move(chosen.split_rounds);
  shared_rounds_ = std::move(chosen.shared_rounds);
  only_mixed_ = std::move(chosen.only_mixed);
  if (filter.hours) choose_hours(filter);
  if (const Campus& campus = *timeline_->campus; campus.has_meters()) {
    const MeterLayout& meters = timeline_->index->meters(campus);
    for (Group& group : groups_) group.meters = &meters;
  }
}

void Selection::add_groups(const Filter& filter, SeriesParts& chosen) {
  const Campus& campus = *timeline_->campus;
  const auto add_tag_name = [&](const std::string& name) {
    if (std::ranges::find(tag_names_, name) == tag_names_.end()) tag_names_.push_back(name);
  };
  std::ranges::for_each(filter.group_by.value_or(campus.group_by), add_tag_name);
  const std::vector<std::uint32_t> places = places_of(chosen, *timeline_, filter);
  const bool has_other_names = !filter.group_by && timeline_->index->has_former_group_by(campus);
  std::vector<std::pair<std::size_t, SeriesId>> members;
  members.reserve(places.size());
  groups_.reserve(places.empty() ? 0 : std::ranges::max(places) + 1);
  for (std::size_t i = 0; i < places.size(); ++i) {
    Part& part = chosen.parts[i];
    members.emplace_back(places[i], part.series);
    if (places[i] == groups_.size()) {
      const Series& series = campus.series[part.series];
      const Tags& kept = filter.group_by
                             ? contents_->tags.emplace_back(tags_of(part, *filter.group_by, chosen))
                             : series.group;
      if (has_other_names) std::ranges::for_each(std::views::keys(kept), add_tag_name);
      groups_.push_back({.metric = series.metric, .tags = &kept});
    }
    if (part.left_out.empty()) continue;
    for (const RoundRange rounds : part.left_out.ranges()) edges_.insert({rounds.first, rounds.end});
    HiddenRounds& left_out = contents_->left_out[places[i]];
    left_out[part.series] = std::move(part.left_out);
    groups_[places[i]].left_out = &left_out;
  }
  fill_groups(std::move(members));
}

void Selection::choose_hours(const Filter& filter) {
  const TagRounds zones(*timeline_, zone_tag, visible_);
  hours_ = std::make_shared<LocalHours>(*filter.hours, filter.zone, zones, series());
  for (const Group& group : groups_) {
    for (const SeriesId id : group.series) {
      if (const TagRounds::ByValue* const changes = zones.changes_of(id))
        split_rounds_[zone_tag].add_all(difference(overlap_of(*changes), group.left_out_of(id)));
    }
  }
}

void Selection::fill_groups(std::vector<std::pair<std::size_t, SeriesId>> members) {
  if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
  contents_->series.reserve(members.size());
  for (const auto& [place, id] : members) {
    const std::size_t count = groups_[place].series.size() + 1;
    contents_->series.push_back(id);
    groups_[place].series = std::span(contents_->series).last(count);
  }
  std::vector<MetricId>& definitions = contents_->definitions;
  definitions.reserve(members.size());
  for (Group& group : groups_) {
    const auto start = std::ssize(definitions);
    for (const SeriesId id : group.series) {
      const MetricId metric = timeline_->campus->series[id].metric;
      const auto place = std::lower_bound(definitions.begin() + start, definitions.end(), metric);
      if (place == definitions.end() || *place != metric) definitions.insert(place, metric);
    }
    group.definitions = std::span(definitions).subspan(start);
  }
  contents_->places.resize(groups_.size());
  std::iota(contents_->places.begin(), contents_->places.end(), 0);
}

ChosenColumns Selection::columns(std::span<const std::uint32_t> places) const {
  std::vector<store::Columns::Member> members;
  if (places.size() == groups_.size()) members.reserve(series().size());
  ChosenColumns::LeftOut left_out;
  std::size_t count = 0;
  for (const std::uint32_t place : places) {
    const std::span<const MetricId> definitions = groups_[place].definitions;
    for (const SeriesId id : groups_[place].series) {
      const auto own = definitions.size() == 1
                           ? definitions.begin()
                           : std::ranges::lower_bound(definitions, timeline_->campus->series[id].metric);
      members.push_back({id, static_cast<std::uint32_t>(count + (own - definitions.begin()))});
      if (const RoundSet& rounds = groups_[place].left_out_of(id); !rounds.empty())
        left_out[{id, members.back().column}] = rounds;
    }
    count += definitions.size();
  }
  return {{std::move(members), count}, std::move(left_out)};
}

bool Selection::has_extremes() const {
  const Campus& campus = *timeline_->campus;
  return std::ranges::any_of(definitions(), [&](MetricId id) { return campus.metrics[id].has_extremes; });
}

const std::vector<std::uint32_t>& Selection::sensors_in(std::uint32_t version) {
  if (std::exchange(counted_version_, version) != version)
    sensor_counts_ = timeline_->index->sensor_counts(*timeline_->campus, version);
  return *sensor_counts_;
}

MetricId Selection::definition_in(const Group& group, Round round) {
  const std::vector<std::uint32_t>& sensors = sensors_in(timeline_->version_of(round));
  const auto staffed = std::ranges::find_if(
      group.series, [&](SeriesId id) { return sensors[id] != 0 && !group.left_out_of(id).contains(round); });
  return staffed == group.series.end() ? group.metric : timeline_->campus->series[*staffed].metric;
}

std::vector<Round> Selection::counted_rounds(RoundRange rounds) const {
  if (!hours_) return {rounds.size()};
  std::vector<Round> counts;
  std::ranges::transform(hours_->within(*timeline_, rounds), std::back_inserter(counts), &RoundSet::size);
  return counts;
}

Round Selection::left_out_rounds(const Group& group, SeriesId series, RoundRange rounds) const {
  Round count = 0;
  for (const RoundRange run : group.left_out_of(series).ranges()) {
    if (const RoundRange both = intersection(run, rounds); !both.empty())
      count += counted_rounds(both)[zone_of(series)];
  }
  return count;
}

const std::vector<std::uint64_t>& Selection::expected(RoundRange rounds) {
  if (std::exchange(expected_rounds_, rounds) == rounds && !expected_.empty()) return expected_;
  const bool is_plain = !rounds.empty() && !hours_ && timeline_->corrections_for(rounds).empty();
  if (is_plain && intersection(rounds, alike_rounds_) != rounds) {
    const auto edge = edges_.upper_bound(rounds.first);
    const Round end = std::min(timeline_->rounds_of(timeline_->version_of(rounds.first)).end,
                               edge == edges_.end() ? no_round : *edge);
    if (rounds.end <= end) {
      alike_rounds_ = {rounds.first, end};
      expected_in_each_ = expected({rounds.first, rounds.first + 1}, places());
    }
  }
  if (!is_plain || intersection(rounds, alike_rounds_) != rounds)
    return expected_ = expected(rounds, places());
  expected_ = expected_in_each_;
  for (std::uint64_t& count : expected_) count *= rounds.size();
  return expected_;
}

std::vector<std::uint64_t> Selection::expected(RoundRange rounds, std::span<const std::uint32_t> places) {
  std::vector<std::uint64_t> counts(places.size());
  const auto add = [&](const auto& count_of) {
    for (std::size_t i = 0; i < places.size(); ++i) {
      const Group& group = groups_[places[i]];
      for (const SeriesId series : group.series) counts[i] += count_of(group, series);
    }
  };
  for (auto version = timeline_->version_of(rounds.first); version <= timeline_->version_of(rounds.end - 1);
       ++version) {
    const RoundRange part = intersection(timeline_->rounds_of(version), rounds);
    const std::vector<Round> counted = counted_rounds(part);
    const std::vector<std::uint32_t>& sensors = sensors_in(version);
    add([&](const Group& group, SeriesId series) {
      const Round left_out = group.left_out == nullptr ? 0 : left_out_rounds(group, series, part);
      return sensors[series] * (counted[zone_of(series)] - left_out);
    });
  }
  std::unordered_map<SeriesId, std::vector<std::pair<RoundRange, std::int64_t>>> more;
  for (const auto& [corrected, series, sensors] : timeline_->corrections_for(rounds)) {
    if (const RoundRange both = intersection(corrected, rounds); !both.empty())
      more[series].emplace_back(both, sensors);
  }
  if (more.empty()) return counts;
  add([&](const Group& group, SeriesId series) {
    std::int64_t count = 0;
    if (!more.contains(series)) return count;
    for (const auto& [both, sensors] : more.at(series)) {
      count += sensors * static_cast<std::int64_t>(counted_rounds(both)[zone_of(series)] -
                                                   left_out_rounds(group, series, both));
    }
    return count;
  });
  return counts;
}

}  // namespace grove
