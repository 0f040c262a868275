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

  // In a budget's units.
  static constexpr std::size_t work_per_cell = 8;

  FigureTable(const View& view, const CampusLabels& labels, promql::Budget& budget);

  // The picks of the reads that follow. They must last.
  void choose(std::span<const Pick> picks);
  // These replace the rows, as the functions of cell_reader.h do. A mean is mostly asked for as a sum and a
  // count, so they read nothing if the table has those cells already.
  void read(const RoundSet& rounds);
  void read(std::span<const RoundRange> windows);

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

  void pay_for(std::size_t rows);
  const UnitConverter& converter(MetricId definition);
  double of_one(const Pick& pick, MetricId definition, const store::Cell& cell);
  double of_several(const Pick& pick, std::size_t row, std::size_t first_column);

  const View& view_;
  const CampusLabels& labels_;
  promql::Budget& budget_;
  promql::Budget::Hold hold_;
  std::size_t most_bands_ = 0;                              // Of the picks.
  std::vector<std::unique_ptr<UnitConverter>> converters_;  // By definition, once they are needed.
  std::span<const Pick> picks_;
  std::vector<std::uint32_t> first_columns_;  // By pick. Each of its definitions has a column.
  ChosenColumns columns_{store::Columns({}, 0)};
  store::Table table_;
  bool is_of_columns_ = false;  // Whether table_ was read with columns_.
};

}  // namespace grove
