#include "protocol/relay/sum_table.h"

#include <algorithm>
#include <utility>

namespace grove {

void SumTable::ensure_cells(std::size_t count) {
  if (count > cells_.size()) cells_.resize(count);
  if (!carries_.empty()) carries_.resize(cells_.size());
}

void SumTable::clear() {
  cells_.clear();
  carries_.clear();
  extremes_.clear();
  bands_.clear();
}

bool SumTable::has_reading(std::size_t first_cell, std::size_t count) const {
  return std::ranges::any_of(std::span(cells_).subspan(first_cell, count),
                             [](const Cell& cell) { return cell.count > 0; });
}

void SumTable::add_wide(std::size_t cell, const Record& record) {
  Cell& low = cells_[cell];
  const Uint128 sum = record.sum + low.sum;
  const Uint128 sum_squares = record.sum_squares + low.sum_squares;
  low = {static_cast<std::uint64_t>(sum), static_cast<std::uint64_t>(sum_squares), low.count + record.count};
  if ((sum | sum_squares) >> 64 == 0) return;
  carries_.resize(cells_.size());
  carries_[cell].sum += static_cast<std::uint64_t>(sum >> 64);
  carries_[cell].sum_squares += static_cast<std::uint64_t>(sum_squares >> 64);
}

void SumTable::add_records(const Partial& partial, RoundRange rounds, Place place) {
  const std::size_t skipped_rounds = rounds.first - partial.rounds.first;
  const std::size_t all_rounds = partial.round_count();
  const std::uint8_t* const records = partial.records.data();
  Cell* const cells = cells_.data();
  for (std::size_t series = 0; const RecordShape shape : partial.cover->shapes) {
    const std::uint8_t* packed = records + shape.bytes_before * all_rounds + skipped_rounds * shape.bytes;
    Cell* cell = cells + place.of(series++);
    Cell* const end = cell + rounds.size();
    // The first sum that passes 64 bits leaves the rest of the series to the slower loop.
    for (; shape.fits_a_word() && cell != end; ++cell, packed += shape.bytes) {
      const auto record = load_record<std::uint64_t>(packed, shape);
      const Cell total{cell->sum + record.sum, cell->sum_squares + record.sum_squares,
                       cell->count + record.count};
      if (total.sum < record.sum || total.sum_squares < record.sum_squares) [[unlikely]]
        break;
      *cell = total;
    }
    for (; cell != end; ++cell, packed += shape.bytes)
      add_wide(cell - cells, load_record<Uint128>(packed, shape));
  }
}

void SumTable::add(const Partial& partial, RoundRange some_of_its_rounds, Place place) {
  add_records(partial, some_of_its_rounds, place);
  // The visitors count from the partial's first round.
  place.offset -= some_of_its_rounds.first - partial.rounds.first;
  if (!partial.extremes.empty()) extremes_.resize(cells_.size());
  for_each_extremes(partial, some_of_its_rounds,
                    [&](std::size_t series, std::uint32_t round, const Extremes& more) {
                      extremes_[place.of(series) + round].merge(more);
                    });
  for_each_bands(partial, some_of_its_rounds, [&](std::size_t series, std::uint32_t round, auto more) {
    add_band_counts(bands_.at(place.of(series) + round, more.size()), more);
  });
}

void SumTable::take_records(Partial& partial, Place place) {
  partial.size_records();
  // Stores of bytes may alias anything that is not local.
  std::uint8_t* packed = partial.records.data();
  const std::size_t rounds = partial.round_count();
  Cell* const cells = cells_.data();
  Carries* const carries = carries_.empty() ? nullptr : carries_.data();
  for (std::size_t series = 0; const RecordShape shape : partial.cover->shapes) {
    const std::size_t first = place.of(series++);
    for (std::size_t cell = first; cell < first + rounds; ++cell, packed += shape.bytes) {
      const Cell low = std::exchange(cells[cell], {});
      if (carries == nullptr && shape.fits_a_word()) [[likely]] {
        store_record<std::uint64_t>(packed, shape, {low.count, low.sum, low.sum_squares});
        continue;
      }
      const Carries high = carries == nullptr ? Carries{} : std::exchange(carries[cell], {});
      store_record<Uint128>(
          packed, shape,
          {low.count, Uint128{high.sum} << 64 | low.sum, Uint128{high.sum_squares} << 64 | low.sum_squares});
    }
  }
}

void SumTable::take(Partial& partial, Place place) {
  take_records(partial, place);
  partial.extremes.resize(partial.extremes_count());
  if (!partial.extremes.empty()) extremes_.resize(cells_.size());
  for_each_extremes(partial, partial.rounds, [&](std::size_t series, std::uint32_t round, Extremes& taken) {
    taken = std::exchange(extremes_[place.of(series) + round], {});
  });
  partial.clear_bands();
  for_each_bands(partial, partial.rounds, [&](std::size_t series, std::uint32_t round, auto taken) {
    std::ranges::swap_ranges(taken, bands_.at(place.of(series) + round, taken.size()));
  });
}

}  // namespace grove
