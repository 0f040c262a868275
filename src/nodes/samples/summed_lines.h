#pragma once

#include <deque>

#include "nodes/promql/sample_source.h"
#include "nodes/samples/series_catalog.h"

namespace grove {

// No reading can still be added to the line's samples before this round.
Round complete_end(const View& view, const SeriesCatalog::Line& line);

// For a read whose series are only added up by some labels. It joins the lines of each group, so that the
// store adds up their cells, and the query handles one series for the group.
class SummedLines {
 public:
  using Pick = SeriesCatalog::Pick;

  // The picks must be of one name, of a figure that adds up. The read ends before the round `end`.
  SummedLines(const promql::Read& read, std::span<const Pick> picks, Round end, const View& view,
              const SeriesCatalog& catalog, promql::Budget& budget);

  // They last as long as this. A group may have several.
  std::span<const Pick> picks() const { return picks_; }

 private:
  promql::Budget::Hold hold_;
  std::deque<SeriesCatalog::Line> lines_;
  std::vector<Pick> picks_;
};

}  // namespace grove
