#include "results/sheet.h"

#include "results/partial_totals.h"

namespace grove {

std::size_t Sheet::Shape::bytes_per_round() const {
  const std::size_t cell = sizeof(std::uint32_t) + sizeof(Halves) + (has_extremes ? sizeof(Extremes) : 0);
  return cell * std::max<std::size_t>(1, series_count);
}

void Sheet::Shape::start_table(RoundRange rounds, RoundTable& table) const {
  table.reset(rounds, series_count);
  if (has_extremes) table.extremes.resize(table.cells.size());
}

LogIndex Sheet::next_entry() const {
  const std::lock_guard lock(mutex_);
  return next_entry_;
}

Sums Sheet::sums_at(std::size_t cell) const {
  const Halves upper = upper_.empty() ? Halves{} : upper_[cell];
  return {.sum = Uint128{upper.sum} << 64 | lower_[cell].sum,
          .sum_squares = Uint128{upper.sum_squares} << 64 | lower_[cell].sum_squares,
          .count = counts_[cell]};
}

void Sheet::store(std::size_t cell, const Sums& sums) {
  counts_[cell] = static_cast<std::uint32_t>(sums.count);
  lower_[cell] = {static_cast<std::uint64_t>(sums.sum), static_cast<std::uint64_t>(sums.sum_squares)};
  if (upper_.empty() && (sums.sum | sums.sum_squares) >> 64 == 0) return;
  upper_.resize(lower_.size());
  upper_[cell] = {static_cast<std::uint64_t>(sums.sum >> 64),
                  static_cast<std::uint64_t>(sums.sum_squares >> 64)};
}

void Sheet::add(const DecodedEntry& entry) {
  const std::lock_guard lock(mutex_);
  if (entry.index < next_entry_) return;
  const std::size_t cell_count = rounds_.size() * shape_.series_count;
  counts_.resize(cell_count);
  lower_.resize(cell_count);
  if (shape_.has_extremes) extremes_.resize(cell_count);
  const auto cell_of = [&](Round round, SeriesId series) {
    return (round - rounds_.first) * shape_.series_count + series;
  };
  for (const Partial& partial : entry.partials) {
    const RoundRange wanted = overlap(partial.rounds, rounds_);
    if (wanted.empty()) continue;
    for_each_record(partial, wanted, [&](std::size_t index, std::uint32_t offset, const Record& record) {
      const std::size_t cell = cell_of(partial.rounds.first + offset, partial.cover->series[index].series);
      Sums sums = sums_at(cell);
      store(cell, partial.is_withdrawn ? sums -= sums_of(record) : sums += sums_of(record));
    });
    add_extremes(partial, wanted, [&](Round round, SeriesId series) -> Extremes& {
      return extremes_[cell_of(round, series)];
    });
  }
  next_entry_ = entry.index + 1;
}

void Sheet::note_complete_before(LogIndex entry) {
  const std::lock_guard lock(mutex_);
  next_entry_ = std::max(next_entry_, entry);
}

LogIndex Sheet::copy_to(RoundTable& table) const {
  const std::lock_guard lock(mutex_);
  if (counts_.empty()) return next_entry_;
  const std::size_t start = (table.rounds.first - rounds_.first) * shape_.series_count;
  for (std::size_t i = 0; i < table.cells.size(); ++i) table.cells[i] = sums_at(start + i);
  for (std::size_t i = 0; i < table.extremes.size(); ++i) table.extremes[i] = extremes_[start + i];
  return next_entry_;
}

}  // namespace grove
