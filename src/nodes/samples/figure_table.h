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
  // A figure of all readings in the row, or promql::no_value.
  double at(std::size_t row, std::size_t pick, Figure figure) const {
    const Place& place = places_[pick];
    if (place.converter == nullptr) return of_several(picks_[pick], figure, row, place.column);
    const store::Sums& sums = table_.sums(row)[place.column];
    if (sums.count == 0) return promql::no_value;
    if (figure == Figure::mean) return place.converter->nearest_mean({sums.count, sums.sum});
    if (figure == Figure::count) return static_cast<double>(sums.count);
    if (figure == Figure::sum) return place.converter->nearest_sum({sums.count, sums.sum});
    return of_one(picks_[pick], figure, picks_[pick].line->definitions.front(), table_.at(row, place.column));
  }

 private:
  using Line = SeriesCatalog::Line;

  struct Place {
    std::uint32_t column = 0;                  // The first. Each of the line's definitions has one.
    const UnitConverter* converter = nullptr;  // Null if it has several.
  };

  void pay_for(std::size_t rows);
  double of_one(const Pick& pick, Figure figure, MetricId definition, const store::Cell& cell) const;
  double of_several(const Pick& pick, Figure figure, std::size_t row, std::size_t first_column) const;

  const View& view_;
  const CampusLabels& labels_;
  promql::Budget& budget_;
  promql::Budget::Hold hold_;
  std::size_t most_bands_ = 0;                              // Of the picks.
  std::vector<std::unique_ptr<UnitConverter>> converters_;  // By definition, once they are needed.
  std::span<const Pick> picks_;
  std::vector<Place> places_;  // By pick.
  ChosenColumns columns_{store::Columns({}, 0)};
  store::Table table_;
  bool is_of_columns_ = false;  // Whether table_ was read with columns_.
};

}  // namespace grove
