#pragma once

#include "nodes/promql/labels.h"
#include "nodes/samples/campus_labels.h"
#include "results/tag_rounds.h"

namespace grove {

// Cuts each series that a reader may see into the rounds in which it had the same labels: the tags in which
// all sensors of its row agreed.
class LabelledRounds {
 public:
  struct Part {
    promql::Labels labels;  // Their text is that of the CampusLabels.
    SeriesId series = 0;
    RoundSet left_out;  // The series' other rounds, and those that the reader may not read. Mostly empty.
  };

  LabelledRounds(const View& view, const CampusLabels& labels, const VisibleSeries& visible);

  std::vector<Part> parts;

 private:
  // In order, from 0 to no_round: where the labels of a row may change.
  std::vector<Round> edges_of(std::span<const SeriesId> row) const;
  promql::Labels labels_in(Round round, std::span<const SeriesId> row) const;
  void add_row(std::span<const SeriesId> row);

  const CampusLabels& labels_;
  const VisibleSeries& visible_;
  std::vector<TagRounds> tags_;
};

}  // namespace grove
