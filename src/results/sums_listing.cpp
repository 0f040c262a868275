#include "results/sums_listing.h"

#include "protocol/collector/previews.h"

namespace grove {
namespace {

constexpr std::size_t own_bytes = Listing::own_cells * Listing::cell_bytes;
constexpr std::size_t max_table_bytes = 128 << 20;

// Each read looks through the series that have previews, so it should have at least as many cells.
std::size_t cells_per_read(const View& view, RoundRange rounds) {
  std::size_t looks = 0;
  const auto count = [&](SeriesId) {
    ++looks;
    return false;
  };
  if (view.previews) {
    view.previews->for_each(rounds, count, {});
    view.previews->withdrawn().for_each(rounds, count, {});
  }
  return std::max(Listing::own_cells, std::min(looks, view.campus().series.size()));
}

}  // namespace

Round SumsListing::list_final(const View& view, RoundRange rounds, const Visit& visit) {
  rounds = intersection(rounds, {0, view.final_below});
  Listing(0).require_start(view, rounds);
  while (!rounds.empty()) {
    Quota::Share room(spare_bytes_);
    const RoundSet listed =
        listed_rounds(view, rounds, Listing::max_listed_empty_rounds, next_table_rows(view, rounds, room));
    if (listed.empty()) break;
    const std::optional<PackedSums> table = read(view, listed);
    if (!table) continue;
    for (std::size_t row = 0; const RoundRange run : listed.ranges()) {
      visit(run, *table, row);
      row += run.size();
    }
    rounds.first = listed.end();
  }
  return rounds.end;
}

std::size_t SumsListing::next_table_rows(const View& view, RoundRange rounds, Quota::Share& room) const {
  const std::size_t row_bytes =
      std::max<std::size_t>(1, view.campus().series.size()) * PackedSums::cell_bytes(widths_);
  const std::size_t own_rows = std::clamp<std::size_t>(own_bytes / row_bytes, 1, Listing::own_cells);
  std::size_t rows =
      std::max(own_rows, std::min({Listing::efficient_rows, max_table_bytes / row_bytes, rounds.size()}));
  while (rows > own_rows && !room.try_take(rows * row_bytes)) rows = std::max(own_rows, rows / 2);
  return rows;
}

std::optional<PackedSums> SumsListing::read(const View& view, const RoundSet& rounds) {
  std::size_t rows = 0;
  for (const RoundRange run : rounds.ranges()) rows += run.size();
  const std::size_t series_count = view.campus().series.size();
  const std::size_t series_per_read =
      std::max<std::size_t>(1, cells_per_read(view, {rounds.ranges().front().first, rounds.end()}) / rows);
  PackedSums packed(rows, series_count, widths_);
  std::vector<SeriesId> series;
  store::Table table;
  for (std::size_t first = 0; first < series_count; first += series.size()) {
    series.resize(std::min(series_per_read, series_count - first));
    std::iota(series.begin(), series.end(), first);
    read_rounds(view, store::Columns::each_of(series), rounds, table);
    widths_ = PackedSums::widths_for(table.cells.sums, widths_);
    if (widths_ != packed.widths()) return std::nullopt;
    packed.add_columns(table.cells.sums);
  }
  return packed;
}

}  // namespace grove
