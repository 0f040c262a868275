#include "results/tag_rounds.h"

#include <ranges>
#include <utility>

#include "results/series_index.h"

namespace grove {
namespace {

// A round without a sensor has no reading, so it may go by any value. With that of its neighbour, a series
// that has had one value stays whole.
void fill_gaps(TagRounds::ByValue& by_value) {
  if (by_value.empty()) by_value[nullptr].add({0, no_round});
  RoundSet covered;
  for (const RoundSet& rounds : std::views::values(by_value)) covered.add_all(rounds);
  covered.for_each_gap_in({0, no_round}, [&](RoundRange gap) {
    const Round neighbour = gap.first == 0 ? gap.end : gap.first - 1;
    std::ranges::find_if(by_value, [&](const auto& each) {
      return each.second.contains(neighbour);
    })->second.add(gap);
  });
}

}  // namespace

TagRounds::TagRounds(const Timeline& timeline, const std::string& name, const VisibleSeries& visible)
    : TagRounds(timeline, timeline.index->column(timeline, name), visible) {}

// A value that was given after a series left a limited reader may tell of the next tenant.
std::string_view TagRounds::shown_value(const SensorLabels::Label& label) const {
  if (label.given_in == 0 || !visible_.is_limited) return label.value;
  const bool is_own =
      visible_.has_in(visible_.unknown.first_missing(timeline_.rounds_of(label.given_in).first),
                      label.given_to) &&
      (*timeline_.index->sensor_counts(*timeline_.campus, label.given_in))[label.given_to] != 0;
  return is_own ? label.value : "";
}

std::span<const SensorId> TagRounds::stand_ins_of(SeriesId series) const {
  if (!stand_ins_) {
    stand_ins_.emplace();
    for (const SensorId id : timeline_.ids_that_stood_in()) {
      if (const SeriesId own = timeline_.campus->sensors[id].series; column_->pasts.contains(own))
        (*stand_ins_)[own].push_back(id);
    }
  }
  return (*stand_ins_)[series];
}

TagRounds::ByValue TagRounds::find_past(SeriesId series, const TagColumn::Past& past) const {
  ByValue by_value;
  const auto hidden = visible_.hidden.find(series);
  const auto add = [&](const SensorLabels::Label& label, RoundSet rounds) {
    if (hidden != visible_.hidden.end()) rounds = difference(rounds, hidden->second);
    if (!rounds.empty()) by_value[column_->key_of(shown_value(label))].add_all(rounds);
  };
  const auto start_of = [&](std::uint32_t version) {
    return version > timeline_.campus->version ? no_round : timeline_.rounds_of(version).first;
  };
  for (const auto& [label, end_version] : past.stretches)
    add(label, RoundSet({start_of(label.first_version), start_of(end_version)}));
  for (const SensorId id : stand_ins_of(series)) {
    const std::vector<SensorLabels::Label> labels = column_->labels.of(id);
    Round end = unsettled_end;
    for (const SensorLabels::Label& label : std::views::reverse(labels)) {
      const Round first = start_of(label.first_version);
      add(label, intersection(timeline_.rounds_stood_in(id), RoundSet({first, std::exchange(end, first)})));
    }
  }
  fill_gaps(by_value);
  return by_value;
}

const TagRounds::ByValue* TagRounds::past_of(SeriesId series) const {
  const auto past = column_->pasts.find(series);
  if (past == column_->pasts.end() || !(past->second.has_several_values || visible_.is_limited))
    return nullptr;
  const auto [found, is_new] = pasts_.try_emplace(series);
  if (is_new) found->second = find_past(series, past->second);
  return &found->second;
}

const TagRounds::ByValue* TagRounds::changes_of(SeriesId series) const {
  const ByValue* const past = past_of(series);
  return past != nullptr && past->size() > 1 ? past : nullptr;
}

const std::string* TagRounds::value_in(Round round, SeriesId series) const {
  const ByValue* const past = past_of(series);
  if (past == nullptr) return column_->values[series];
  const auto has_round = [&](const auto& each) { return each.second.contains(round); };
  return std::ranges::count_if(*past, has_round) == 1 ? std::ranges::find_if(*past, has_round)->first
                                                      : nullptr;
}

bool TagRounds::has_had(SeriesId series, const std::string* value) const {
  if (!visible_.has(series)) return false;
  const ByValue* const past = past_of(series);
  return past == nullptr ? column_->values[series] == value : past->contains(value);
}

std::string_view TagRounds::label_in(Round round, SensorId sensor) const {
  const SeriesId series = timeline_.campus->sensors[sensor].series;
  if (!column_->pasts.contains(series))
    return column_->values[series] == nullptr ? std::string_view() : *column_->values[series];
  const std::vector<SensorLabels::Label> labels = column_->labels.of(sensor);
  return shown_value(*std::prev(std::ranges::upper_bound(labels, timeline_.version_of(round), {},
                                                         &SensorLabels::Label::first_version)));
}

RoundSet overlap_of(const TagRounds::ByValue& by_value) {
  RoundSet covered;
  RoundSet overlap;
  for (const RoundSet& rounds : std::views::values(by_value)) {
    overlap.add_all(intersection(rounds, covered));
    covered.add_all(rounds);
  }
  return overlap;
}

}  // namespace grove
