#include "nodes/samples/figure_table.h"

#include "model/campus/exact_sums.h"
#include "nodes/promql/arithmetic.h"
#include "results/listing.h"

namespace grove {
namespace {

ExactSums exact_sums(const Metric& metric, const store::Sums& sums) {
  return {metric, sums.count, sums.sum, (BigInteger(sums.sum_squares_carry) << 128) + sums.sum_squares};
}

double figure_of(const Statistics& statistics, Figure figure) {
  return figure == Figure::mean ? *statistics.mean : std::sqrt(*statistics.variance);
}

}  // namespace

FigureTable::FigureTable(const View& view, const CampusLabels& labels, promql::Budget& budget)
    : view_(view), labels_(labels), budget_(budget), hold_(budget), converters_(labels.definitions.size()) {}

void FigureTable::choose(std::span<const Pick> picks) {
  picks_ = picks;
  places_.clear();
  most_bands_ = 0;
  std::vector<store::Columns::Member> members;
  members.reserve(picks.size());
  ChosenColumns::LeftOut left_out;
  std::uint32_t count = 0;
  for (const Pick& pick : picks) {
    const Line& line = *pick.line;
    for (const MetricId id : line.definitions) {
      if (!converters_[id]) converters_[id] = std::make_unique<UnitConverter>(labels_.campus->metrics[id]);
      most_bands_ = std::max(most_bands_, labels_.definitions[id].edges.size());
    }
    places_.push_back(
        {count, line.definitions.size() == 1 ? converters_[line.definitions.front()].get() : nullptr});
    for (const SeriesId id : line.series) {
      std::uint32_t column = count;
      if (line.definitions.size() > 1)
        column +=
            std::ranges::find(line.definitions, labels_.campus->series[id].metric) - line.definitions.begin();
      members.push_back({id, column});
      if (const auto own = line.left_out.find(id); own != line.left_out.end())
        left_out[{id, column}] = own->second;
    }
    count += line.definitions.size();
  }
  ChosenColumns chosen{{std::move(members), count}, std::move(left_out)};
  const auto key = [](store::Columns::Member member) { return std::pair(member.series, member.column); };
  is_of_columns_ = is_of_columns_ && chosen.count() == columns_.count() &&
                   chosen.left_out == columns_.left_out &&
                   std::ranges::equal(chosen.members(), columns_.members(), {}, key, key);
  columns_ = std::move(chosen);
}

void FigureTable::pay_for(std::size_t rows) {
  const std::size_t cell_bytes = Listing::cell_bytes + most_bands_ * sizeof(std::uint64_t);
  // The store's plan has a few ranges for each row.
  hold_.raise_to(rows * (columns_.count() * cell_bytes + 4 * sizeof(RoundRange)));
  budget_.spend(rows * columns_.count() * work_per_cell);
}

void FigureTable::read(const RoundSet& rounds) {
  pay_for(rounds.size());
  const auto is_wanted = [&](RoundRange row) { return row.size() == 1 && rounds.contains(row.first); };
  if (std::exchange(is_of_columns_, true) && rows().size() == rounds.size() &&
      std::ranges::all_of(rows(), is_wanted))
    return;
  read_rounds(view_, columns_, rounds, table_);
}

void FigureTable::read(std::span<const RoundRange> windows) {
  pay_for(windows.size());
  if (std::exchange(is_of_columns_, true) && std::ranges::equal(rows(), windows)) return;
  read_windows(view_, columns_, windows, table_);
}

double FigureTable::of_one(const Pick& pick, Figure figure, MetricId definition,
                           const store::Cell& cell) const {
  const UnitConverter& converter = *converters_[definition];
  const StepSums sums{cell.sums.count, cell.sums.sum, cell.sums.sum_squares};
  switch (figure) {
    case Figure::count:
      return static_cast<double>(sums.count);
    case Figure::sum:
      return converter.nearest_sum(sums);
    case Figure::min:
    case Figure::max:
      if (cell.extremes.empty()) return promql::no_value;
      return converter.nearest_sum({1, figure == Figure::min ? cell.extremes.min : cell.extremes.max});
    case Figure::band: {
      const std::vector<std::string>& edges = labels_.definitions[definition].edges;
      const auto found = std::search(edges.begin(), edges.end(), pick.edges, pick.edges + 2);
      if (found == edges.end()) return promql::no_value;
      const auto band = static_cast<std::size_t>(found - edges.begin());
      return band < cell.bands.size() ? static_cast<double>(cell.bands[band]) : 0;
    }
    default:
      return figure_of(cell.sums.sum_squares_carry == 0
                           ? converter.statistics(sums)
                           : exact_sums(labels_.campus->metrics[definition], cell.sums).statistics(),
                       figure);
  }
}

// Extremes and bands of only a part of the readings would pass for those of all, so such a row has none.
double FigureTable::of_several(const Pick& pick, Figure figure, std::size_t row,
                               std::size_t first_column) const {
  const auto& definitions = pick.line->definitions;
  absl::InlinedVector<std::pair<MetricId, store::Cell>, 2> parts;
  for (std::size_t i = 0; i < definitions.size(); ++i) {
    if (table_.sums(row)[first_column + i].count != 0)
      parts.emplace_back(definitions[i], table_.at(row, first_column + i));
  }
  if (parts.empty()) return promql::no_value;
  if (parts.size() > 1 && (figure == Figure::mean || figure == Figure::sum || figure == Figure::stddev)) {
    ExactSums all;
    for (const auto& [id, cell] : parts) all += exact_sums(labels_.campus->metrics[id], cell.sums);
    return figure == Figure::sum ? nearest_double(all.sum()) : figure_of(all.statistics(), figure);
  }
  double all = promql::no_value;
  for (const auto& [id, cell] : parts) {
    const double own = of_one(pick, figure, id, cell);
    if (!promql::has_value(own)) return own;
    if (figure == Figure::min || figure == Figure::max) {
      all = (figure == Figure::min ? promql::lower_of : promql::higher_of)(all, own);
    } else {
      all = promql::has_value(all) ? all + own : own;
    }
  }
  return all;
}

}  // namespace grove
