#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "results/local_hours.h"
#include "results/series_parts.h"

namespace grove {

class MeterLayout;

// A filter applied to a campus. All definitions of a metric that have the same unit add up in one group.
class Selection {
 public:
  struct Group {
    MetricId metric = 0;         // The first of its definitions.
    const Tags* tags = nullptr;  // They last as long as the selection.
    std::span<const SeriesId> series;
    std::span<const MetricId> definitions;  // Those of its series, in order. Each has a column.
    // By series: the rounds in which it had other tags, or that the reader may not read. Mostly null.
    const HiddenRounds* left_out = nullptr;
    // If the campus has any. A counter's rise also depends on its readings in the series that it had before.
    const MeterLayout* meters = nullptr;

    const RoundSet& left_out_of(SeriesId id) const;
    // Whether the present sensors of one of its series belong to it.
    bool has_now(SeriesId id) const { return !left_out_of(id).contains(no_round - 1); }
    // No reading can still be added to it before this round.
    Round complete_end(const View& view) const;
  };

  // Throws UserError if the filter names a metric or a tag that the campus has never had.
  Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter);

  const Timeline& timeline() const { return *timeline_; }
  const std::vector<Group>& groups() const { return groups_; }
  // Those of all groups. A series whose tags have changed may be in several.
  std::span<const SeriesId> series() const { return contents_->series; }
  std::span<const MetricId> definitions() const { return contents_->definitions; }  // Likewise.
  // The places of all groups: 0, 1, 2 and so on.
  std::span<const std::uint32_t> places() const { return contents_->places; }
  // What a table needs for the groups at these places: the columns of one after those of the other.
  ChosenColumns columns(std::span<const std::uint32_t> places) const;
  ChosenColumns columns() const { return columns(places()); }
  // Null if all hours count.
  const std::shared_ptr<const LocalHours>& hours() const { return hours_; }
  bool has_extremes() const;  // In any group.
  // The names of the groups' tags.
  const std::vector<std::string>& tag_names() const { return tag_names_; }

  // Says which values of the filter's tags no series has, or nothing. It is no error: an edit may bring them.
  const std::string& hint() const { return hint_; }
  const VisibleSeries& visible() const { return visible_; }
  // The first round that the limit allows.
  Round first_visible() const { return visible_.first; }
  // Throws UserError if the filter names a tag whose values a series has mixed in these rounds, or the limit
  // does.
  void require_exact_from(Round first, Round end = no_round) const;
  // Throws UserError if the limit hides readings of the reader's own in complete rounds of these groups, or
  // if the owners of these rounds are unknown.
  void require_whole(const View& view, RoundRange rounds, std::span<const std::uint32_t> places) const;
  void require_whole(const View& view, RoundRange rounds) const { require_whole(view, rounds, places()); }
  // In order: the rounds at which edits have given first values, which also hold for earlier rounds.
  std::vector<Round> regroupings(const Filter& filter) const;
  // Throws like require_exact_from() for the sensors in service.
  void require_exact_now() const;

  // The definition that the group's sensors had in a round, or its first if it had no sensor.
  MetricId definition_in(const Group& group, Round round);
  // By group, the readings that the rounds would hold if every sensor then in service had reported.
  const std::vector<std::uint64_t>& expected(RoundRange rounds);
  // The same for the groups at these places.
  std::vector<std::uint64_t> expected(RoundRange rounds, std::span<const std::uint32_t> places);

 private:
  // What the groups point into. Every reader has a selection, so it copies no tags that the campus has.
  struct Contents {
    std::deque<Tags> tags;
    std::map<std::uint32_t, HiddenRounds> left_out;  // By place.
    std::vector<SeriesId> series;
    std::vector<MetricId> definitions;
    std::vector<std::uint32_t> places;
  };

  // For each zone of the hours, or once without any: how many of these rounds count.
  std::vector<Round> counted_rounds(RoundRange rounds) const;
  // How many of those the group leaves out of the series.
  Round left_out_rounds(const Group& group, SeriesId series, RoundRange rounds) const;
  std::size_t zone_of(SeriesId series) const { return hours_ ? hours_->zone_of(series) : 0; }
  void add_groups(const Filter& filter, SeriesParts& chosen);
  // Each member is a group's place and one of its series.
  void fill_groups(std::vector<std::pair<std::size_t, SeriesId>> members);
  void choose_hours(const Filter& filter);
  // By series.
  const std::vector<std::uint32_t>& sensors_in(std::uint32_t version);

  std::shared_ptr<const Timeline> timeline_;
  VisibleSeries visible_;
  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
  std::vector<Group> groups_;
  std::shared_ptr<const LocalHours> hours_;
  std::string hint_;
  std::map<std::string, RoundSet> split_rounds_;   // By tag: a series mixed its values in these.
  std::map<std::string, RoundSet> shared_rounds_;  // As in SeriesParts.
  std::vector<SeriesId> only_mixed_;               // As in SeriesParts.
  std::set<Round> edges_;                          // Where a group begins or ends to leave a series out.
  std::vector<std::string> tag_names_;
  std::uint32_t counted_version_ = 0;
  std::shared_ptr<const std::vector<std::uint32_t>> sensor_counts_;  // In that version.
  RoundRange alike_rounds_;  // Each of these expects the same, unless it has a correction.
  std::vector<std::uint64_t> expected_in_each_;
  RoundRange expected_rounds_;
  std::vector<std::uint64_t> expected_;
};

}  // namespace grove
