#pragma once

#include "model/campus/statistics.h"
#include "nodes/promql/series.h"
#include "nodes/samples/series_catalog.h"
#include "results/cell_reader.h"

namespace grove {

// Reads the figures of some of Prometheus's series, for some rounds or windows at a time. Keeps the
// references.
class FigureTable {
 public:
  using Pick = SeriesCatalog::Pick;

  FigureTable(const View& view, const CampusLabels& labels);

  // The picks of the reads that follow. They must last.
  void choose(std::span<const Pick> picks);
  // These replace the rows, as the functions of cell_reader.h do.
  void read(const RoundSet& rounds) { read_rounds(view_, columns_, rounds, table_); }
  void read(std::span<const RoundRange> windows) { read_windows(view_, columns_, windows, table_); }

  std::span<const RoundRange> rows() const { return table_.rows; }
  // The figure of all readings in the row, or promql::no_value.
  double at(std::size_t row, std::size_t pick) {
    const Line& line = *picks_[pick].line;
    if (line.definitions.size() > 1) return of_several(picks_[pick], row, first_columns_[pick]);
    if (table_.sums(row)[first_columns_[pick]].count == 0) return promql::no_value;
    return of_one(picks_[pick], line.definitions.front(), table_.at(row, first_columns_[pick]));
  }

 private:
  using Line = SeriesCatalog::Line;

  const UnitConverter& converter(MetricId definition);
  double of_one(const Pick& pick, MetricId definition, const store::Cell& cell);
  double of_several(const Pick& pick, std::size_t row, std::size_t first_column);

  const View& view_;
  const CampusLabels& labels_;
  std::vector<std::unique_ptr<UnitConverter>> converters_;  // By definition, once they are needed.
  std::span<const Pick> picks_;
  std::vector<std::uint32_t> first_columns_;  // By pick. Each of its definitions has a column.
  ChosenColumns columns_{store::Columns({}, 0)};
  store::Table table_;
};

}  // namespace grove
