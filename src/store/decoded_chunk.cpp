#include "store/decoded_chunk.h"

#include <numeric>
#include <utility>

namespace grove::store {

using namespace chunk;

void DecodedChunk::read_slots(ByteReader& in, std::size_t all_cells, SlotRange slots, SlotRange wanted) {
  first_ = 0;
  size_ = all_cells;
  first_slot_ = slots.first;
  if (header_.has(gap)) {
    const std::span all(columns_[gap].data(), all_cells);
    decode_column(in, {all_cells}, all);
    require_format(all.front() == 0, "a chunk starts late");
    for (Word& slot : all) {
      require_format(slot < slots.size(), "a cell is outside its chunk");
      slot += slots.first;
      slots.first = slot + 1;
    }
    require_format(slots.empty(), "a chunk ends early");
  } else {
    require_format(slots.size() == all_cells, "a chunk's cells do not fill its slots");
  }
  const std::size_t first = count_before(wanted.first);
  size_ = std::max(first, count_before(wanted.end)) - first;
  first_ = first;
  first_slot_ += first;
}

void DecodedChunk::decode(ByteView bytes, SlotRange slots, SlotRange wanted) {
  ByteReader in(bytes);
  const Head head(in);
  ColumnPart part{.size = head.size, .is_reversed = head.is_newest_first};
  header_ = head.header;
  read_slots(in, part.size, slots, wanted);
  if (size_ == 0) return;

  part.skipped = part.is_reversed ? part.size - first_ - size_ : first_;
  is_plain_ = header_.fields >> below_mean == 0 && header_.band_count == 0;
  // Returns whether all values are equal.
  const auto read = [&](unsigned field) {
    const std::span values(columns_[field].data(), size_);
    if (header_.has(field)) return decode_column(in, part, values);
    std::ranges::fill(values, 0);
    return true;
  };
  const bool has_one_count = read(count);
  const unsigned end = header_.fields >> odd_spread != 0   ? field_count
                       : header_.fields >> below_mean != 0 ? odd_spread
                                                           : below_mean;
  for (unsigned field = sum; field < end; ++field) read(field);
  join(has_one_count);
  bands_.resize(header_.band_count * size_);
  for (std::size_t band = 0; band < header_.band_count; ++band)
    decode_column(in, part, std::span(bands_).subspan(band * size_, size_));
  require_format(in.done(), "a chunk is too long");
}

void DecodedChunk::join(bool has_one_count) {
  const std::span sums(columns_[sum].data(), size_);
  const Word* const counts = columns_[count].data();
  const Word* const half_spreads = columns_[half_spread].data();
  const Word usual_sum = header_.usual_sum;
  const Word usual_half_spread = header_.usual_half_spread;
  const auto join_with = [&](auto count_at, auto mean_of) {
    for (std::size_t i = 0; i < sums.size(); ++i) {
      const Word readings = count_at(i);
      const Mean mean = mean_of(sums[i], readings);
      means_[i] = mean.floor;
      squares_[i] = mean.least_squares + 2 * (half_spreads[i] + usual_half_spread * readings);
    }
  };
  for (std::size_t i = 0; i < sums.size() && usual_sum != 0; ++i) sums[i] += usual_sum * counts[i];
  const Word first_count = counts[0];
  if (has_one_count && std::bit_width(std::reduce(sums.begin(), sums.end(), Word{1}, std::bit_or())) +
                               std::bit_width(first_count | 1) <
                           64) {
    if (std::exchange(last_count_, first_count) != first_count) reciprocal_ = reciprocal_of(first_count);
    join_with([=](std::size_t) { return first_count; },
              [reciprocal = reciprocal_](Word total, Word readings) {
                return Mean(total, readings, divide_by_reciprocal(total, reciprocal));
              });
  } else {
    join_with([=](std::size_t i) { return counts[i]; },
              [](Word total, Word readings) { return Mean(total, readings); });
  }
  for (std::size_t i = 0; i < sums.size() && header_.fields >> odd_spread != 0; ++i)
    squares_[i] += columns_[odd_spread][i];
}

Sums DecodedChunk::high_parts(std::size_t index) const {
  return {Uint128{columns_[sum_high][index]} << 64, Uint128{columns_[squares_high][index]} << 64,
          columns_[squares_carry][index]};
}

Extremes DecodedChunk::extremes(std::size_t index) const {
  if (columns_[min_sensor][index] == 0) return {};
  return {means_[index] - columns_[below_mean][index], means_[index] + columns_[above_mean][index],
          static_cast<SensorId>(columns_[min_sensor][index] - 1),
          static_cast<SensorId>(columns_[max_sensor][index] - 1)};
}

void DecodedChunk::add_each(std::size_t first, std::size_t end, Cells& out, std::size_t index,
                            std::size_t stride) const {
  if (first == end) return;
  const Slot first_slot = slot(first);
  for (std::size_t i = first; i < end; ++i) {
    out.sums[index + (slot(i) - first_slot) * stride] +=
        {columns_[sum][i], squares_[i], 0, columns_[count][i]};
  }
  if (!is_plain_) add_rest(first, end, out, index, stride);
}

void DecodedChunk::add_rest(std::size_t first, std::size_t end, Cells& out, std::size_t index,
                            std::size_t stride) const {
  const auto place = [&](std::size_t i) { return index + (slot(i) - slot(first)) * stride; };
  for (std::size_t i = first; i < end && header_.fields >> odd_spread != 0; ++i)
    out.sums[place(i)] += high_parts(i);
  for (std::size_t i = first; i < end && header_.has(min_sensor); ++i)
    out.add(place(i), {.extremes = extremes(i)});
  out.make_room_for_bands(header_.band_count);
  for (std::size_t band = 0; band < header_.band_count; ++band) {
    for (std::size_t i = first; i < end; ++i)
      out.bands[place(i) * out.band_count + band] += bands_[band * size_ + i];
  }
}

void DecodedChunk::copy_to(Run& out) const {
  if (size_ == 0) return out.clear();
  out.slots.resize(size_);
  for (std::size_t i = 0; i < size_; ++i) out.slots[i] = slot(i);
  Cells& cells = out.cells;
  cells.band_count = header_.band_count;
  cells.resize(size_);
  for (std::size_t i = 0; i < size_; ++i)
    cells.sums[i] = {columns_[sum][i], squares_[i], 0, columns_[count][i]};
  for (std::size_t i = 0; i < size_ && header_.fields >> odd_spread != 0; ++i) cells.sums[i] += high_parts(i);
  cells.extremes.resize(header_.has(min_sensor) ? size_ : 0);
  for (std::size_t i = 0; i < cells.extremes.size(); ++i) cells.extremes[i] = extremes(i);
  for (std::size_t band = 0; band < header_.band_count; ++band) {
    for (std::size_t i = 0; i < size_; ++i)
      cells.bands[i * header_.band_count + band] = bands_[band * size_ + i];
  }
}

}  // namespace grove::store
