#include "results/selection.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/nearest_word.h"
#include "results/relabelled.h"
#include "results/sensor_labels.h"
#include "results/series_index.h"

namespace grove {
namespace {

using TagColumns = std::map<std::string, std::shared_ptr<const TagColumn>>;

// What a series is called after it has changed hands is not its former reader's to know, and would sort that
// reader's rounds wrongly. So those rounds are refused.
void drop_relabelled(const Timeline& timeline, const TagChoice& limit, const std::string& name,
                     VisibleSeries& visible, std::pair<Round, std::string>& mixed) {
  for (const Relabelled& each : relabelled_in(timeline, limit, name, visible)) {
    visible.series[each.series] = false;
    mixed = std::max(mixed, {each.end, name});
  }
}

// Those of the tags that the filter names. `mixed` gets the round before which the filter would answer
// wrongly, and the tag.
TagColumns columns_for(const Timeline& timeline, const Filter& filter, VisibleSeries& visible,
                       std::pair<Round, std::string>& mixed) {
  const auto is_visible = std::bind_front(&VisibleSeries::has, &visible);
  TagColumns columns;
  for (const auto& [name, values] : filter.tags) columns[name];
  for (const std::string& name : filter.group_by.value_or(std::vector<std::string>())) columns[name];
  for (auto& [name, column] : columns) {
    column = timeline.index->column(timeline, name);
    if (!column->is_in_every_group && std::ranges::none_of(column->tagged, is_visible))
      throw UserError(fmt::format("no sensor has a tag '{}'", name));
    if (filter.limit && !column->is_in_every_group)
      drop_relabelled(timeline, *filter.limit, name, visible, mixed);
  }
  return columns;
}

// By series: whether the filter may take any of its readings, in any round.
std::vector<bool> within_reach(const Timeline& timeline, const Filter& filter, const TagColumns& columns,
                               const VisibleSeries& visible) {
  const Campus& campus = *timeline.campus;
  std::vector<bool> reached(campus.series.size());
  for (SeriesId id = 0; id < reached.size(); ++id) {
    reached[id] =
        visible.has(id) && (filter.metrics.empty() ||
                            has_in_any_form(filter.metrics, campus.metrics[campus.series[id].metric].name));
  }
  for (const auto& [name, values] : filter.tags) {
    const TagColumn& column = *columns.at(name);
    const auto is_wanted = std::bind_front(has_in_any_form, std::cref(values));
    std::vector<bool> had_value(reached.size());
    for (const SeriesId id : column.series_with(values)) had_value[id] = true;
    for (const TagColumn::PastSplit& split : column.past_splits) {
      if (std::ranges::any_of(split.values, is_wanted)) had_value[split.series] = true;
    }
    for (const std::vector<SensorId>* strays : {&column.mislabelled, &column.mixed}) {
      for (const SensorId id : *strays) {
        if (is_wanted(std::string(label_of(timeline, id, name)))) had_value[campus.sensors[id].series] = true;
      }
    }
    for (SeriesId id = 0; id < reached.size(); ++id) reached[id] = reached[id] && had_value[id];
  }
  return reached;
}

RoundSet shown_rounds_of(const TagColumn::PastSplit& split, const Timeline& timeline,
                         const VisibleSeries& visible) {
  RoundSet rounds({timeline.rounds_of(split.first_version).first,
                   split.end_version == 0 ? no_round : timeline.rounds_of(split.end_version).first});
  for (const SensorId id : split.joined) rounds.add_all(timeline.rounds_stood_in(id));
  const auto hidden = visible.hidden.find(split.series);
  return hidden == visible.hidden.end() ? rounds : difference(rounds, hidden->second);
}

// By tag: the rounds in which a series mixed values that the filter keeps apart. It also raises `mixed`.
std::map<std::string, RoundSet> split_rounds(const Timeline& timeline, const Filter& filter,
                                             const TagColumns& columns, const VisibleSeries& visible,
                                             std::pair<Round, std::string>& mixed) {
  std::map<std::string, RoundSet> found;
  std::vector<bool> reached;
  const auto is_reached = [&](SeriesId id) -> bool {
    if (reached.empty()) reached = within_reach(timeline, filter, columns, visible);
    return reached[id];
  };
  for (const auto& [name, column] : columns) {
    std::vector<SensorId> strays = column->mislabelled;
    if (filter.tags.contains(name)) strays.insert(strays.end(), column->mixed.begin(), column->mixed.end());
    for (const SensorId id : strays) {
      if (is_reached(timeline.campus->sensors[id].series))
        mixed = std::max(mixed, {timeline.last_end_of(id), name});
    }
    const bool groups = filter.group_by && std::ranges::count(*filter.group_by, name) > 0;
    for (const TagColumn::PastSplit& split : column->past_splits) {
      if (!is_reached(split.series) ||
          (!groups && std::ranges::none_of(
                          split.values, std::bind_front(has_in_any_form, std::cref(filter.tags.at(name))))))
        continue;
      found[name].add_all(shown_rounds_of(split, timeline, visible));
    }
  }
  return found;
}

UserError lasting_split(const Campus& campus, const std::string& name, const RoundSet& split) {
  const Round since = split.ranges().back().first;
  return UserError(
      fmt::format("the tag '{}' differs within a series, as the campus's group_by is [{}]{}", name,
                  fmt::join(campus.group_by, ", "),
                  since == 0 ? "" : fmt::format(": it has since round {}, so end there", since)));
}

// In order.
std::vector<SeriesId> admitted(const Campus& campus, const Filter& filter, const TagColumns& columns,
                               const VisibleSeries& visible) {
  std::vector<SeriesId> series(filter.tags.empty() ? campus.series.size() : 0);
  std::iota(series.begin(), series.end(), 0);
  for (bool is_first = true; const auto& [name, values] : filter.tags) {
    std::vector<SeriesId> tagged = columns.at(name)->series_with(values);
    if (!std::exchange(is_first, false))
      std::erase_if(tagged, [&](SeriesId id) { return !std::ranges::binary_search(series, id); });
    series = std::move(tagged);
  }
  std::erase_if(series, [&](SeriesId id) {
    return !visible.has(id) ||
           (!filter.metrics.empty() &&
            !has_in_any_form(filter.metrics, campus.metrics[campus.series[id].metric].name));
  });
  return series;
}

Tags tags_of(SeriesId id, const std::vector<std::string>& names, const TagColumns& columns) {
  Tags tags;
  for (const std::string& name : names) {
    if (const std::string* const value = columns.at(name)->values[id]) tags.emplace(name, *value);
  }
  return tags;
}

// Splits the series' groups by `key_of`. Groups are numbered in order of their first series.
template <class KeyOf>
void split_groups(std::span<const SeriesId> series, std::vector<std::uint32_t>& places, KeyOf key_of) {
  absl::flat_hash_map<std::pair<std::uint32_t, std::invoke_result_t<KeyOf, SeriesId>>, std::uint32_t> numbers;
  for (std::size_t i = 0; i < series.size(); ++i)
    places[i] = numbers.try_emplace({places[i], key_of(series[i])}, numbers.size()).first->second;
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

// It is about the first value that matches nothing.
std::string hint_for(const Filter& filter, const TagColumns& columns, const VisibleSeries& visible) {
  const auto is_visible = std::bind_front(&VisibleSeries::has, &visible);
  for (const auto& [name, values] : filter.tags) {
    const TagColumn& column = *columns.at(name);
    for (const std::string& value : values) {
      if (std::ranges::any_of(column.series_with({value}), is_visible)) continue;
      std::set<std::string> known;
      for (const auto& [other, series] : column.series_by_value) {
        if (std::ranges::any_of(series, is_visible)) known.insert(known.end(), other);
      }
      constexpr std::size_t max_quoted_bytes = 256;
      return fmt::format("No series has {}='{}': {}", name, value.size() > max_quoted_bytes ? "..." : value,
                         advice_for(value, known));
    }
  }
  if (visible.mixed.empty()) return "";
  Round since = no_round;
  for (const auto& [series, rounds] : visible.mixed) since = std::min(since, rounds.ranges().front().first);
  return fmt::format(
      "Since round {}, a series may add up this token's sensors with others. Such rounds lack it while they "
      "are provisional, and are then refused.",
      since);
}

// Metrics of the same name and unit share the id of the first of them.
std::vector<MetricId> quantities_of(const Campus& campus) {
  std::map<std::pair<std::string_view, std::string_view>, MetricId> first;
  std::vector<MetricId> quantities;
  quantities.reserve(campus.metrics.size());
  for (const Metric& metric : campus.metrics)
    quantities.push_back(first.try_emplace({metric.name, metric.unit}, quantities.size()).first->second);
  return quantities;
}

// The place of each series' group.
std::vector<std::uint32_t> places_of(std::span<const SeriesId> series, const Timeline& timeline,
                                     const Filter& filter, const TagColumns& columns) {
  const Campus& campus = *timeline.campus;
  const std::vector<MetricId> quantities = quantities_of(campus);
  std::vector<std::uint32_t> places(series.size());
  split_groups(series, places, [&](SeriesId id) { return quantities[campus.series[id].metric]; });
  if (filter.group_by) {
    for (const std::string& name : *filter.group_by)
      split_groups(series, places, [&values = columns.at(name)->values](SeriesId id) { return values[id]; });
  } else {
    split_groups(series, places,
                 [groups = timeline.index->groups(campus)](SeriesId id) { return groups[id]; });
  }
  return places;
}

}  // namespace

bool Filter::admits(const std::string& metric, const Tags& tagged) const {
  return (metrics.empty() || has_in_any_form(metrics, metric)) && grove::admits(tags, tagged);
}

void Filter::check_metrics(const Campus& campus, const VisibleSeries& visible) const {
  if (metrics.empty()) return;
  std::set<std::string> known;
  if (!visible.is_limited) {
    for (const Metric& metric : campus.metrics) known.insert(metric.name);
  }
  for (SeriesId id = 0; id < visible.series.size(); ++id) {
    if (visible.has(id)) known.insert(campus.metrics[campus.series[id].metric].name);
  }
  for (const std::string& name : metrics) {
    if (has_in_any_form(known, name)) continue;
    throw UserError(fmt::format("there is no metric '{}'; the campus has {}", name, fmt::join(known, ", ")));
  }
}

void Selection::require_exact_from(Round first, Round end) const {
  visible_.require(first);
  for (const auto& [name, split] : split_rounds_) {
    const RoundSet met = intersection(split, RoundSet({first, end}));
    if (met.empty() || met.end() < mixed_.first) continue;
    if (split.first_missing(met.end() - 1) == no_round) throw lasting_split(*timeline_->campus, name, split);
    throw UserError(
        fmt::format("from round {} to before round {} a series did not keep the values of '{}' apart, so ask "
                    "for other rounds, or leave that tag out",
                    met.ranges().front().first, split.first_missing(met.end()), name));
  }
  if (first >= mixed_.first) return;
  if (mixed_.first == no_round) {
    throw UserError(fmt::format("the tag '{}' differs within a series until a source has followed an edit",
                                mixed_.second));
  }
  throw UserError(
      fmt::format("before round {} the series did not keep the values of '{}' apart, so start there, or "
                  "leave that tag out",
                  mixed_.first, mixed_.second));
}

void Selection::require_whole(const View& view, RoundRange rounds,
                              std::span<const std::uint32_t> places) const {
  RoundSet mixed;
  RoundSet met;
  for (std::size_t i = 0; i < places.size() && !visible_.mixed.empty(); ++i) {
    for (const SeriesId series : groups_[places[i]].series) {
      const auto own = visible_.mixed.find(series);
      if (own == visible_.mixed.end()) continue;
      mixed.add_all(own->second);
      met.add_all(intersection(own->second, RoundSet(intersection(rounds, {0, view.complete_end(series)}))));
    }
  }
  if (met.empty()) return;
  const Round first = met.ranges().front().first;
  const Round end = mixed.first_missing(first);
  throw UserError(fmt::format(
      "from round {} {} a series added up this token's sensors with others, so ask for other rounds", first,
      end >= unsettled_end ? "until a source has followed an edit" : fmt::format("to before round {}", end)));
}

void Selection::require_exact_now() const {
  for (const auto& [name, split] : split_rounds_) {
    if (split.end() == no_round) throw lasting_split(*timeline_->campus, name, split);
  }
}

std::vector<Round> Selection::regroupings(const Filter& filter) const {
  const std::vector<Sensor>& sensors = timeline_->campus->sensors;
  std::vector<std::string> names = filter.group_by.value_or(std::vector<std::string>());
  for (const auto& [name, values] : filter.tags) names.push_back(name);
  if (filter.hours) names.emplace_back(LocalHours::zone_tag);
  std::set<Round> rounds;
  const auto note = [&](SensorId id, std::uint32_t version) {
    if (visible_.has(sensors[id].series)) rounds.insert(timeline_->rounds_of(version).first);
  };
  for (const std::string& name : names) {
    for (const TagHistory::Change& change : timeline_->tag_history->changes_of(name)) {
      for (SensorId id = change.first; id < change.end; ++id) note(id, change.version);
    }
    const auto column = timeline_->index->column(*timeline_, name);
    for (const SensorId id : column->mislabelled) note(id, sensors[id].retired_in);
  }
  if (mixed_.first != no_round) rounds.insert(mixed_.first);
  return {rounds.begin(), rounds.end()};
}

Selection::Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter)
    : timeline_(std::move(timeline)), visible_(*timeline_, filter.limit.get()) {
  const Campus& campus = *timeline_->campus;
  filter.check_metrics(campus, visible_);
  const auto add_tag_name = [&](const std::string& name) {
    if (std::ranges::find(tag_names_, name) == tag_names_.end()) tag_names_.push_back(name);
  };
  std::ranges::for_each(filter.group_by.value_or(campus.group_by), add_tag_name);

  const TagColumns columns = columns_for(*timeline_, filter, visible_, mixed_);
  if (filter.limit && filter.hours)
    drop_relabelled(*timeline_, *filter.limit, LocalHours::zone_tag, visible_, mixed_);
  split_rounds_ = split_rounds(*timeline_, filter, columns, visible_, mixed_);
  hint_ = hint_for(filter, columns, visible_);
  const std::vector<SeriesId> chosen = admitted(campus, filter, columns, visible_);
  const std::vector<std::uint32_t> places = places_of(chosen, *timeline_, filter, columns);
  std::vector<std::pair<std::size_t, SeriesId>> members;
  for (std::size_t i = 0; i < chosen.size(); ++i) {
    members.emplace_back(places[i], chosen[i]);
    if (places[i] < groups_.size()) continue;
    const Series& series = campus.series[chosen[i]];
    const Tags& kept = filter.group_by
                           ? contents_->tags.emplace_back(tags_of(chosen[i], *filter.group_by, columns))
                           : series.group;
    for (const auto& [name, value] : kept) add_tag_name(name);
    groups_.push_back({.metric = series.metric, .tags = &kept});
  }
  fill_groups(std::move(members));
  if (!filter.hours) return;
  hours_ = std::make_shared<LocalHours>(*filter.hours, filter.zone, *timeline_, series());
  const auto zones = timeline_->index->column(*timeline_, LocalHours::zone_tag);
  for (const TagColumn::PastSplit& split : zones->past_splits) {
    if (split.end_version == 0 && std::ranges::binary_search(chosen, split.series))
      split_rounds_[LocalHours::zone_tag].add_all(shown_rounds_of(split, *timeline_, visible_));
  }
}

void Selection::fill_groups(std::vector<std::pair<std::size_t, SeriesId>> members) {
  std::ranges::sort(members);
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
    for (const SeriesId id : group.series) definitions.push_back(timeline_->campus->series[id].metric);
    std::sort(definitions.begin() + start, definitions.end());
    definitions.erase(std::unique(definitions.begin() + start, definitions.end()), definitions.end());
    group.definitions = std::span(definitions).subspan(start);
    contents_->places.push_back(contents_->places.size());
  }
}

store::Columns Selection::columns(std::span<const std::uint32_t> places) const {
  std::vector<store::Columns::Member> members;
  std::size_t count = 0;
  for (const std::uint32_t place : places) {
    const std::span<const MetricId> definitions = groups_[place].definitions;
    for (const SeriesId id : groups_[place].series) {
      const auto own = std::ranges::lower_bound(definitions, timeline_->campus->series[id].metric);
      members.push_back({id, static_cast<std::uint32_t>(count + (own - definitions.begin()))});
    }
    count += definitions.size();
  }
  return {std::move(members), count};
}

bool Selection::has_extremes() const {
  const Campus& campus = *timeline_->campus;
  return std::ranges::any_of(
      contents_->series, [&](SeriesId id) { return campus.metrics[campus.series[id].metric].has_extremes; });
}

const std::vector<std::uint32_t>& Selection::sensors_in(std::uint32_t version) {
  if (std::exchange(counted_version_, version) != version)
    sensor_counts_ = timeline_->index->sensor_counts(*timeline_->campus, version);
  return *sensor_counts_;
}

MetricId Selection::definition_in(const Group& group, Round round) {
  const std::vector<std::uint32_t>& sensors = sensors_in(timeline_->version_of(round));
  const auto staffed = std::ranges::find_if(group.series, [&](SeriesId id) { return sensors[id] != 0; });
  return staffed == group.series.end() ? group.metric : timeline_->campus->series[*staffed].metric;
}

std::vector<Round> Selection::counted_rounds(RoundRange rounds) const {
  if (!hours_) return {rounds.size()};
  std::vector<Round> counts;
  std::ranges::transform(hours_->within(*timeline_, rounds), std::back_inserter(counts), &RoundSet::size);
  return counts;
}

Round Selection::hidden_rounds(SeriesId series, RoundRange rounds) const {
  const auto hidden = visible_.hidden.find(series);
  if (hidden == visible_.hidden.end()) return 0;
  Round count = 0;
  for (const RoundRange run : hidden->second.ranges()) {
    if (const RoundRange both = intersection(run, rounds); !both.empty())
      count += counted_rounds(both)[zone_of(series)];
  }
  return count;
}

const std::vector<std::uint64_t>& Selection::expected(RoundRange rounds) {
  if (std::exchange(expected_rounds_, rounds) == rounds && !expected_.empty()) return expected_;
  const std::uint32_t first_version = timeline_->version_of(rounds.first);
  const bool is_plain =
      rounds.size() == 1 && !hours_ && visible_.hidden.empty() && timeline_->corrections_for(rounds).empty();
  if (std::exchange(expected_version_, is_plain ? first_version : 0) == first_version && is_plain)
    return expected_;
  return expected_ = expected(rounds, places());
}

std::vector<std::uint64_t> Selection::expected(RoundRange rounds, std::span<const std::uint32_t> places) {
  std::vector<std::uint64_t> counts(places.size());
  const auto add = [&](const auto& count_of) {
    for (std::size_t i = 0; i < places.size(); ++i) {
      for (const SeriesId series : groups_[places[i]].series) counts[i] += count_of(series);
    }
  };
  for (auto version = timeline_->version_of(rounds.first); version <= timeline_->version_of(rounds.end - 1);
       ++version) {
    const RoundRange part = intersection(timeline_->rounds_of(version), rounds);
    const std::vector<Round> counted = counted_rounds(part);
    const std::vector<std::uint32_t>& sensors = sensors_in(version);
    add([&](SeriesId series) {
      return sensors[series] * (counted[zone_of(series)] - hidden_rounds(series, part));
    });
  }
  std::unordered_map<SeriesId, std::int64_t> more;
  for (const auto& [corrected, series, sensors] : timeline_->corrections_for(rounds)) {
    if (const RoundRange both = intersection(corrected, rounds); !both.empty())
      more[series] += sensors * static_cast<std::int64_t>(counted_rounds(both)[zone_of(series)] -
                                                          hidden_rounds(series, both));
  }
  if (!more.empty()) add([&](SeriesId series) { return more.contains(series) ? more[series] : 0; });
  return counts;
}

}  // namespace grove
