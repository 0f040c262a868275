#include "results/selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/nearest_word.h"
#include "model/campus/lookup.h"

namespace grove {
namespace {

std::set<std::string> tags_named_by(const Filter& filter) {
  std::set<std::string> names;
  for (const auto& [name, values] : filter.tags) names.insert(name);
  if (filter.group_by) names.insert(filter.group_by->begin(), filter.group_by->end());
  return names;
}

// Each series' group, with those of `wanted` on which its sensors agree: a floor knows its building. Empty if
// that adds nothing. `mixed` gets the round before which the filter would answer wrongly, and the tag.
std::vector<Tags> widened_groups(const Timeline& timeline, const Filter& filter, const VisibleSeries& visible,
                                 std::pair<Round, std::string>& mixed) {
  const Campus& campus = *timeline.campus;
  std::set<std::string> wanted = tags_named_by(filter);
  // Series from before a tag joined group_by lack it, and have only retired sensors.
  const auto is_in_every_series = [&](const std::string& name) {
    return std::ranges::count(campus.group_by, name) > 0 &&
           std::ranges::all_of(campus.series, [&](const Series& series) {
             return series.sensor_count != 0 || series.group.contains(name);
           });
  };
  std::erase_if(wanted, is_in_every_series);
  if (wanted.empty()) return {};
  std::vector<Tags> tags(campus.series.size());
  std::ranges::transform(campus.series, tags.begin(), &Series::group);
  for (const std::string& name : wanted) {
    std::vector<std::optional<std::string>> values(tags.size());
    std::vector<bool> is_mixed(tags.size());
    bool known = false;
    for (SensorId id = 0; id < campus.sensors.size(); ++id) {
      const SeriesId series = campus.sensors[id].series;
      if (!visible.has(series)) continue;
      if (campus.sensors[id].retired() && campus.series[series].sensor_count != 0) continue;
      const std::string value = sensor_tags(campus, id)[name];
      is_mixed[series] = is_mixed[series] || values[series].value_or(value) != value;
      if (is_mixed[series] && campus.series[series].sensor_count != 0) {
        throw UserError(fmt::format("the tag '{}' differs within a series, as the campus's group_by is [{}]",
                                    name, fmt::join(campus.group_by, ", ")));
      }
      values[series] = value;
      if (!value.empty()) tags[series].emplace(name, value);
      known |= !value.empty();
    }
    for (SensorId id = 0; id < campus.sensors.size(); ++id) {
      const Sensor& sensor = campus.sensors[id];
      if (!sensor.retired() || !visible.has(sensor.series)) continue;
      const Series& series = campus.series[sensor.series];
      if (is_mixed[sensor.series] && !series.group.contains(name)) tags[sensor.series].erase(name);
      // A series that goes on has the value of its present sensors, which a former one may not have shared.
      const bool is_mislabelled = series.sensor_count != 0 && !series.group.contains(name) &&
                                  sensor_tags(campus, id)[name] != values[sensor.series];
      known |= is_mislabelled;
      if (is_mislabelled || (is_mixed[sensor.series] && filter.tags.contains(name)))
        mixed = std::max(mixed, {timeline.last_end_of(id), name});
    }
    if (!known) throw UserError(fmt::format("no sensor has a tag '{}'", name));
  }
  return tags;
}

Tags keep_only(const Tags& tags, const std::vector<std::string>& names) {
  Tags kept;
  for (const std::string& name : names) {
    if (const auto found = tags.find(name); found != tags.end()) kept.insert(*found);
  }
  return kept;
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
template <class TagsOf>
std::string hint_for(const Filter& filter, std::size_t series_count, TagsOf tags_of) {
  constexpr std::size_t max_quoted_bytes = 256;
  for (const auto& [name, values] : filter.tags) {
    std::set<std::string> known;
    for (SeriesId id = 0; id < series_count; ++id) {
      if (const auto found = tags_of(id).find(name); found != tags_of(id).end()) known.insert(found->second);
    }
    for (const std::string& value : values) {
      if (has_in_any_form(known, value)) continue;
      return fmt::format("No series has {}='{}': {}", name, value.size() > max_quoted_bytes ? "..." : value,
                         advice_for(value, known));
    }
  }
  return "";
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

struct GroupKey {
  MetricId quantity = 0;
  const Tags* tags = nullptr;

  bool operator<(const GroupKey& other) const {
    return std::tie(quantity, *tags) < std::tie(other.quantity, *other.tags);
  }
};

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

void Selection::require_exact_from(Round first) const {
  visible_.require(first);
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

Selection::Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter)
    : timeline_(std::move(timeline)), visible_(*timeline_, filter.limit.get()) {
  const Campus& campus = *timeline_->campus;
  filter.check_metrics(campus, visible_);
  const auto add_tag_name = [&](const std::string& name) {
    if (std::ranges::find(tag_names_, name) == tag_names_.end()) tag_names_.push_back(name);
  };
  std::ranges::for_each(filter.group_by.value_or(campus.group_by), add_tag_name);

  const std::vector<Tags> widened = widened_groups(*timeline_, filter, visible_, mixed_);
  static const Tags hidden;
  const auto tags_of = [&](SeriesId id) -> const Tags& {
    if (!visible_.has(id)) return hidden;
    return widened.empty() ? campus.series[id].group : widened[id];
  };
  hint_ = hint_for(filter, campus.series.size(), tags_of);

  const std::vector<MetricId> quantities = quantities_of(campus);
  std::map<GroupKey, std::size_t> places;
  std::vector<std::pair<std::size_t, SeriesId>> members;
  for (SeriesId id = 0; id < campus.series.size(); ++id) {
    const Series& series = campus.series[id];
    if (!visible_.has(id) || !filter.admits(campus.metrics[series.metric].name, tags_of(id))) continue;
    const Tags& kept = filter.group_by
                           ? contents_->tags.emplace_back(keep_only(tags_of(id), *filter.group_by))
                           : series.group;
    for (const auto& [name, value] : kept) add_tag_name(name);
    const auto [place, added] = places.try_emplace({quantities[series.metric], &kept}, groups_.size());
    if (added) groups_.push_back({.metric = series.metric, .tags = &kept});
    if (!added && filter.group_by) contents_->tags.pop_back();
    members.emplace_back(place->second, id);
  }
  fill_groups(std::move(members));
  if (filter.hours) hours_ = std::make_shared<LocalHours>(*filter.hours, filter.zone, campus, series());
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
  if (std::exchange(counted_version_, version) == version) return sensor_counts_;
  const Campus& campus = *timeline_->campus;
  sensor_counts_.assign(campus.series.size(), 0);
  if (version == campus.version) {
    std::ranges::transform(campus.series, sensor_counts_.begin(), &Series::sensor_count);
  } else {
    for (const Sensor& sensor : campus.sensors)
      sensor_counts_[sensor.series] += in_service(sensor, version) ? 1 : 0;
  }
  return sensor_counts_;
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

const std::vector<std::uint64_t>& Selection::expected(RoundRange rounds) {
  if (std::exchange(expected_rounds_, rounds) == rounds && !expected_.empty()) return expected_;
  const std::uint32_t first_version = timeline_->version_of(rounds.first);
  const bool is_plain = rounds.size() == 1 && !hours_ && timeline_->corrections_for(rounds).empty();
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
    const std::vector<Round> counted = counted_rounds(intersection(timeline_->rounds_of(version), rounds));
    const std::vector<std::uint32_t>& sensors = sensors_in(version);
    add([&](SeriesId series) { return sensors[series] * counted[zone_of(series)]; });
  }
  std::unordered_map<SeriesId, std::int64_t> more;
  for (const auto& [corrected, series, sensors] : timeline_->corrections_for(rounds)) {
    if (const RoundRange both = intersection(corrected, rounds); !both.empty())
      more[series] += sensors * static_cast<std::int64_t>(counted_rounds(both)[zone_of(series)]);
  }
  if (!more.empty()) add([&](SeriesId series) { return more.contains(series) ? more[series] : 0; });
  return counts;
}

}  // namespace grove
