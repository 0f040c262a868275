#include "protocol/relay/wave_sums.h"

namespace grove {

void WaveSums::begin(const Partial& carrier, Round shift) {
  rounds_ = wave_rounds(carrier.rounds, shift_ = shift);
  columns_.clear();
  records_.clear();
  extremes_.clear();
  bands_.clear();
}

// New columns are merged in all at once, since a piece may bring thousands.
void WaveSums::find_first_cells(const Cover& cover) {
  const auto known = std::ssize(columns_);
  first_cells_.clear();
  for (const CoverSeries& part : cover.series) {
    const auto end = columns_.begin() + known;
    auto column = std::ranges::lower_bound(columns_.begin(), end, part.series, {}, &Column::series);
    if (column == end || column->series != part.series) {
      column = columns_.insert(columns_.end(), {part.series, records_.size()});
      records_.resize(records_.size() + rounds_.size());
    }
    first_cells_.push_back(column->first_cell);
  }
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
  // Offsets count from the piece's first round, which may be before the wave's.
  for (std::size_t& cell : first_cells_) cell += piece.rounds.first - rounds_.first;
  for_each_record(piece, common, [&](std::size_t series, std::uint32_t offset, const Record& record) {
    Record& total = records_[first_cells_[series] + offset];
    total = {total.count + record.count, total.sum + record.sum, total.sum_squares + record.sum_squares};
  });
  if (!piece.extremes.empty()) extremes_.resize(records_.size());
  for_each_extremes(piece, common, [&](std::size_t series, std::uint32_t offset, const Extremes& more) {
    extremes_[first_cells_[series] + offset].merge(more);
  });
  for_each_bands(piece, common, [&](std::size_t series, std::uint32_t offset, auto more) {
    add_band_counts(bands_.at(first_cells_[series] + offset, more.size()), more);
  });
}

void WaveSums::finish(Partial& carrier) {
  std::erase_if(columns_, [&](const Column& column) {
    return std::ranges::none_of(std::span(records_).subspan(column.first_cell, rounds_.size()),
                                [](const Record& record) { return record.count > 0; });
  });
  if (columns_.empty()) return;
  SensorSet series;
  for (const Column& column : columns_) series.append(column.series);
  Partial& wave = carrier.waves.emplace_back(
      Partial{.rounds = rounds_, .cover = narrow_cover(*carrier.cover, series), .shift = shift_});
  pack_records(wave, [&](std::size_t index, std::uint32_t offset) {
    return records_[columns_[index].first_cell + offset];
  });
  wave.clear_extremes();
  if (!wave.extremes.empty()) extremes_.resize(records_.size());
  for_each_extremes(wave, rounds_, [&](std::size_t index, std::uint32_t offset, Extremes& extremes) {
    extremes = extremes_[columns_[index].first_cell + offset];
  });
  wave.clear_bands();
  for_each_bands(wave, rounds_, [&](std::size_t index, std::uint32_t offset, auto counts) {
    add_band_counts(counts, bands_.at(columns_[index].first_cell + offset, counts.size()));
  });
}

}  // namespace grove
