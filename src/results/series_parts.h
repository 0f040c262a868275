#pragma once

#include "results/filter.h"
#include "results/tag_rounds.h"

namespace grove {

// What a filter takes of each series. Each round goes by the values that the tags had in it, so a series that
// has changed hands has a part for each tenant. Keeps the references.
class SeriesParts {
 public:
  // Rounds of a series in which the tags of the filter's group_by had the same values.
  struct Part {
    SeriesId series = 0;
    Round first = 0;    // One of its rounds.
    RoundSet left_out;  // The series' other rounds, and those that the reader may not read. Mostly empty.
  };

  // Throws UserError if the filter names a tag that no sensor has had.
  SeriesParts(const Timeline& timeline, const Filter& filter, const VisibleSeries& visible);

  const TagRounds& tag(const std::string& name) const { return tags_.at(name); }
  // Says which value of the filter's tags no series has had, or nothing.
  std::string hint() const;

  std::vector<Part> parts;  // In order of series.
  // By tag: the rounds in which a series added up values that the filter keeps apart. No part has them.
  std::map<std::string, RoundSet> split_rounds;
  // By sensor of the filter: the rounds in which it shared a series. No part has them.
  std::map<std::string, RoundSet> shared_rounds;
  // Series that have no part, although the filter may want the reader's readings in their mixed rounds.
  std::vector<SeriesId> only_mixed;

 private:
  // In order: those that have had a wanted value of each tag at some time.
  std::vector<SeriesId> candidates() const;
  // The rounds in which some sensor of the series had a wanted value of each tag.
  RoundSet wanted_rounds(SeriesId series) const;
  // Those of the wanted rounds in which the filter takes all of the series' sensors into one group.
  RoundSet exact_rounds(SeriesId series, const RoundSet& wanted);
  std::vector<RoundSet> divide(SeriesId series, RoundSet rounds) const;
  void add_parts(SeriesId series);
  bool has_joined_group_by(const std::string& name) const;

  const Campus& campus_;
  const Filter& filter_;
  const VisibleSeries& visible_;
  std::vector<std::string> kept_;  // The filter's group_by.
  std::map<std::string, TagRounds> tags_;
  std::vector<SeriesId> of_sensors_;  // In order.
};

}  // namespace grove
