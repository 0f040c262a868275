#include "protocol/relay/wave_sums.h"

namespace grove {

void WaveSums::begin(const Partial& carrier, Round shift) {
  rounds_ = wave_rounds(carrier.rounds, shift_ = shift);
  columns_.clear();
  sums_.clear();
}

// New columns are merged in all at once, since a piece may bring thousands.
void WaveSums::find_first_cells(const Cover& cover) {
  const auto known = std::ssize(columns_);
  first_cells_.clear();
  std::size_t cell_count = sums_.cell_count();
  std::ptrdiff_t next = 0;  // Pieces often have the same series, so the next column is tried first.
  for (const CoverSeries& part : cover.series) {
    if (next < known && columns_[next].series < part.series) {
      next = std::ranges::lower_bound(columns_.begin() + next, columns_.begin() + known, part.series, {},
                                      &Column::series) -
             columns_.begin();
    }
    if (next < known && columns_[next].series == part.series) {
      first_cells_.push_back(columns_[next++].first_cell);
    } else {
      first_cells_.push_back(static_cast<std::uint32_t>(cell_count));
      columns_.push_back({part.series, first_cells_.back()});
      cell_count += rounds_.size();
    }
  }
  sums_.ensure_cells(cell_count);
  const auto added = columns_.begin() + known;
  if (added == columns_.end()) return;
  const auto later = std::ranges::lower_bound(columns_.begin(), added, added->series, {}, &Column::series);
  merged_.resize(static_cast<std::size_t>(columns_.end() - later));
  std::ranges::merge(later, added, added, columns_.end(), merged_.begin(), {}, &Column::series,
                     &Column::series);
  std::ranges::copy(merged_, later);
}

void WaveSums::add(const Partial& piece, Round first) {
  const RoundRange common{std::max({first, piece.rounds.first, rounds_.first}),
                          std::min(piece.rounds.end, rounds_.end)};
  if (common.empty()) return;
  find_first_cells(*piece.cover);
  sums_.add(piece, common, {first_cells_, common.first - rounds_.first});
}

void WaveSums::finish(Partial& carrier) {
  std::erase_if(columns_,
                [&](const Column& column) { return !sums_.has_reading(column.first_cell, rounds_.size()); });
  if (columns_.empty()) return;
  SensorSet series;
  first_cells_.clear();
  for (const Column& column : columns_) {
    series.append(column.series);
    first_cells_.push_back(column.first_cell);
  }
  Partial& wave = carrier.waves.emplace_back(
      Partial{.rounds = rounds_, .cover = narrow_cover(*carrier.cover, series), .shift = shift_});
  sums_.take(wave, {first_cells_});
}

}  // namespace grove
