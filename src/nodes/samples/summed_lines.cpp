#include "nodes/samples/summed_lines.h"

#include "results/kept_rounds.h"
#include "results/selection.h"

namespace grove {

using Line = SeriesCatalog::Line;

Round complete_end(const View& view, const Line& line) {
  const Round end =
      line.series.size() == 1 && line.left_out.empty()
          ? view.complete_end(line.series.front())
          : Selection::Group{.series = line.series, .left_out = &line.left_out}.complete_end(view);
  // Retention does not wait for a site that is away.
  return end >= view.first_round ? end : edge_until(view, end);
}

SummedLines::SummedLines(const promql::Read& read, std::span<const Pick> picks, Round end, const View& view,
                         const SeriesCatalog& catalog, promql::Budget& budget)
    : hold_(budget) {
  // What the lines of one column must have in common.
  using Kind = std::tuple<promql::Labels, MetricId, const void*, Round>;
  absl::flat_hash_map<Kind, Line*> joined;
  Kind kind;
  Kind kind_before;
  Line* line = nullptr;
  promql::Labels labels;
  for (const Pick& pick : picks) {
    budget.spend_on_series(0);
    const Line& own = *pick.line;
    auto& [group, definition, edges, complete] = kind;
    if (pick.edges != nullptr) catalog.labels_of(pick, labels);
    read.summed_by->choose(labels.empty() ? own.labels : labels, group);
    std::tie(definition, edges, complete) =
        std::tuple(own.definitions.front(), pick.edges, std::min(end, complete_end(view, own)));
    // At a single step, the order of the groups settles ties in a ranking. Joining only neighbours keeps it.
    if (read.ends.count == 1 && group != std::get<0>(kind_before)) joined.clear();
    const bool is_plain = own.definitions.size() == 1 && own.left_out.empty();
    if (!is_plain || line == nullptr || kind != kind_before) {
      kind_before = kind;
      line = nullptr;
      if (!is_plain) {
        hold_.add(2 * sizeof(Pick));
        picks_.push_back(pick);
        continue;
      }
      Line*& entry = joined[kind];
      if (entry == nullptr) {
        hold_.add(own.labels, sizeof(Line) + sizeof(Kind) + 2 * sizeof(Pick));
        entry = &lines_.emplace_back(Line{.labels = own.labels, .definitions = own.definitions});
        picks_.push_back({entry, pick.name, pick.edges});
      }
      line = entry;
    }
    // Here, and as members of a column.
    hold_.add(own.series.size() * 6 * sizeof(SeriesId));
    line->series.insert(line->series.end(), own.series.begin(), own.series.end());
  }
}

}  // namespace grove
