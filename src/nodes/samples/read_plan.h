#pragma once

#include "nodes/samples/sample_rounds.h"
#include "nodes/samples/series_catalog.h"

namespace grove {

// Whether the figure of several rounds together serves that need as well as those of each.
bool adds_up(promql::Need need, Figure figure);

// The rounds that one selector reads, in each of the ways that its series may need. Keeps the references.
class ReadPlan {
 public:
  enum class Way : std::uint8_t {
    each_sample,
    // Each stretch is added up, from the stored minutes and hours where they fit, and passes for one sample.
    totals,
    // For the means of a series with one sensor. A round's mean is then its only reading, so single rounds
    // can be added up, and the readings are as many as the samples. Each minute or hour is still read by
    // itself.
    sums_of_one_sensor,
    means_of_one_sensor,
    // Only the last sample of each stretch.
    latest,
  };

  ReadPlan(const promql::Read& read, const View& view, const CampusLabels& labels, promql::Budget& budget);

  // From the first round of the first range to the end of the last.
  RoundRange span() const { return span_; }
  // The cheapest that leaves the query's result the same.
  Way way_for(const SeriesCatalog::Pick& pick) const;

  struct Stretches {
    std::vector<RoundRange> rounds;  // In order, and apart.
    std::size_t rows = 0;            // At most how many samples a series gets.
    double cells = 0;                // About how many a series' reading decodes.
    double uses = 0;                 // How often the ranges go through its samples in all.
  };
  const Stretches& stretches(Way way);

 private:
  Stretches all_samples() const;
  Stretches between_edges() const;
  Stretches between_edges_of_rounds() const;
  Stretches since_step_before() const;
  bool has_one_sensor(const SeriesCatalog::Line& line) const;
  RoundSet busy_rounds() const;
  double cells_at(Round edge, Round edge_before) const;

  const promql::Read& read_;
  const View& view_;
  const CampusLabels& labels_;
  SampleRounds samples_;
  RoundRange span_;
  promql::Budget::Hold hold_;
  std::vector<RoundRange> ranges_;  // Those of the steps that have any round.
  std::array<std::optional<Stretches>, 5> by_way_;
};

}  // namespace grove
