#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "nodes/promql/budget.h"
#include "nodes/promql/matcher.h"
#include "nodes/samples/campus_labels.h"
#include "results/visible_series.h"

namespace grove {

// The series of Prometheus's query API that one reader may see. It holds for one timeline, and never changes.
class SeriesCatalog {
 public:
  // The readings that have the same metric and labels. A series whose tags have changed has rounds in several
  // lines, and a line has the series of all of its metric's definitions.
  struct Line {
    promql::Labels labels;  // With the name of its means.
    absl::InlinedVector<SeriesId, 4> series;
    absl::InlinedVector<MetricId, 4> definitions;  // Those of its series, in order.
    HiddenRounds left_out;                         // Mostly empty.
  };

  // One of Prometheus's series.
  struct Pick {
    Figure figure() const { return name->second.figure; }

    const Line* line = nullptr;
    const SampleNames::value_type* name = nullptr;
    const std::string* edges = nullptr;  // Of a band: its lower edge, which the upper one follows.
  };

  // Throws SplitSeries.
  SeriesCatalog(const View& view, std::shared_ptr<const CampusLabels> labels, const TagChoice* limit);
  SeriesCatalog(const SeriesCatalog&) = delete;

  const CampusLabels& campus_labels() const { return *labels_; }
  const VisibleSeries& visible() const { return visible_; }
  std::span<const Line> lines() const { return lines_; }
  // The series that these may match, and that have no line because the reader's sensors were always added up
  // with others. Only their metric and their group are known.
  std::vector<SeriesId> only_mixed(std::span<const promql::Matcher> matchers) const;
  // The newest definition among the reader's lines that has this name's figure. Null if there is none.
  const Metric* definition_of(const SampleName& name) const;

  // By name, and then in the order of the lines. `hold` pays for them.
  std::vector<Pick> select(std::span<const promql::Matcher> matchers, promql::Budget& budget,
                           promql::Budget::Hold& hold) const;
  std::size_t count(std::span<const promql::Matcher> matchers, promql::Budget& budget) const;
  // A guess at how many groups these labels make of all lines.
  std::size_t likely_groups(const promql::LabelChoice& grouping) const;
  // Puts the result of select() in order of labels.
  void sort(std::vector<Pick>& picks, promql::Budget& budget) const;
  // Replaces `out`.
  void labels_of(const Pick& pick, promql::Labels& out) const;

 private:
  using Places = std::vector<std::uint32_t>;  // Of lines, in order.
  using PlacesByValue = absl::flat_hash_map<std::string_view, Places>;

  void index_lines();
  bool is_label_of_lines(const promql::Matcher& matcher) const;
  Places candidates(const Places& of_metric, std::span<const promql::Matcher> matchers,
                    promql::Budget& budget) const;
  Places matching_lines(MetricId metric, std::span<const promql::Matcher> matchers,
                        promql::Budget& budget) const;
  // Calls visit(pick, matchers of edges) for each name and line that match. The pick has no edges yet.
  template <class Visit>
  void for_each_line(std::span<const promql::Matcher> matchers, promql::Budget& budget, Visit visit) const;
  void add_picks(const Pick& pick, std::span<const promql::Matcher> of_edges, std::vector<Pick>& picks) const;

  std::shared_ptr<const CampusLabels> labels_;
  VisibleSeries visible_;
  std::vector<Line> lines_;  // In order of labels.
  std::vector<SeriesId> only_mixed_;
  std::map<MetricId, Places> by_metric_;
  std::map<MetricId, std::set<MetricId>> definitions_by_metric_;
  std::map<std::string_view, PlacesByValue> by_label_;
};

}  // namespace grove
