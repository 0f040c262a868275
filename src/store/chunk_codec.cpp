#include "store/chunk_codec.h"

#include "base/assert.h"
#include "store/decoded_chunk.h"

namespace grove::store {
namespace {

using namespace chunk;

struct Split {
  Word fields = 0;  // A bit for each column that may have anything but zeros.
  bool has_one_count = true;
};

// Fills those columns. All but that of the gaps begin with the newest cell.
Split split(const Run& run, std::size_t first, std::size_t size, FieldColumns& columns) {
  const auto bits = [](Field from, Field to) { return (Word{2} << to) - (Word{1} << from); };
  Word filled = bits(count, half_spread);
  const std::size_t last = first + size - 1;
  const Sums* const newest = &run.cells.sums[last];
  const Word newest_count = newest->count;
  Column means;
  Word rare = 0;
  Word other_counts = 0;
  for (std::size_t i = 0; i < size; ++i) {
    const Sums& sums = *(newest - i);
    const Word readings = sums.count;
    const auto total = static_cast<Word>(sums.sum);
    const Mean mean(total, readings);
    const Word spread = static_cast<Word>(sums.sum_squares) - mean.least_squares;
    rare |= spread % 2 | static_cast<Word>((sums.sum | sums.sum_squares) >> 64) | sums.sum_squares_carry;
    other_counts |= readings ^ newest_count;
    means[i] = mean.floor;
    columns[count][i] = readings;
    columns[sum][i] = total;
    columns[half_spread][i] = spread / 2;
  }
  if (const Slot* const slots = &run.slots[first]; slots[size - 1] - slots[0] >= size) {
    filled |= bits(gap, gap);
    for (std::size_t i = 0; i < size; ++i) columns[gap][i] = i == 0 ? 0 : slots[i] - slots[i - 1] - 1;
  }
  if (!run.cells.extremes.empty()) {
    filled |= bits(below_mean, max_sensor);
    for (std::size_t i = 0; i < size; ++i) {
      const Extremes extremes = run.cells.extremes[last - i];
      columns[below_mean][i] = extremes.empty() ? 0 : means[i] - extremes.min;
      columns[above_mean][i] = extremes.empty() ? 0 : extremes.max - means[i];
      columns[min_sensor][i] = SensorId{extremes.min_sensor + 1};  // Nobody is 0.
      columns[max_sensor][i] = SensorId{extremes.max_sensor + 1};
    }
  }
  if (rare == 0) return {filled, other_counts == 0};
  for (std::size_t i = 0; i < size; ++i) {
    const Sums sums = *(newest - i);
    const Mean mean(static_cast<Word>(sums.sum), sums.count);
    columns[odd_spread][i] = (static_cast<Word>(sums.sum_squares) - mean.least_squares) % 2;
    columns[sum_high][i] = static_cast<Word>(sums.sum >> 64);
    columns[squares_high][i] = static_cast<Word>(sums.sum_squares >> 64);
    columns[squares_carry][i] = sums.sum_squares_carry;
  }
  return {filled | bits(odd_spread, squares_carry), other_counts == 0};
}

bool all_equal(std::span<const Word> values) {
  return std::equal(values.begin() + 1, values.end(), values.begin());
}

// Returns what it took out for each reading.
Word take_out_usual(std::span<const Word> counts, Word* column) {
  Word readings = 0;
  Word total = 0;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    readings += counts[i];
    total += column[i];
  }
  const Word usual = total / std::max<Word>(readings, 1);
  for (std::size_t i = 0; i < counts.size(); ++i) column[i] -= usual * counts[i];
  return usual;
}

// Writes all but the bands. column(field) gives the values of each field that the header has, and it may
// change them.
template <class ColumnOf>
void encode_fields(Header header, std::size_t size, bool has_one_count, ColumnOf column, Bytes& out) {
  const auto values = [&](unsigned field) { return std::span<const Word>(column(field), size); };
  if (!has_one_count) {
    header.usual_sum = take_out_usual(values(count), column(sum));
    header.usual_half_spread = take_out_usual(values(count), column(half_spread));
  }
  for (unsigned field = 0; field < field_count; ++field) {
    if (header.has(field) && values(field)[0] == 0 && all_equal(values(field)))
      header.fields -= Word{1} << field;
  }
  for (const Word number : {size == 1 ? size : newest_first + size, header.fields, header.band_count,
                            header.usual_sum, header.usual_half_spread})
    ByteWriter(out).number(number);
  for (unsigned field = 0; field < field_count; ++field) {
    if (header.has(field)) encode_column(values(field), out);
  }
}

}  // namespace

void encode_chunk(const Run& run, std::size_t first, std::size_t end, Bytes& out) {
  const std::size_t size = end - first;
  GROVE_ASSERT(first < end && size <= max_column_size && run.cells.band_count <= max_bands);
  FieldColumns columns;
  const auto [fields, has_one_count] = split(run, first, size, columns);
  const Header header{.fields = fields, .band_count = run.cells.band_count};
  encode_fields(header, size, has_one_count, [&](unsigned field) { return columns[field].data(); }, out);
  for (std::size_t band = 0; band < header.band_count; ++band) {
    Column counts;
    for (std::size_t i = 0; i < size; ++i)
      counts[i] = run.cells.bands[(end - 1 - i) * header.band_count + band];
    encode_column(std::span(counts).first(size), out);
  }
}

std::size_t cell_count_of_chunk(ByteView bytes) {
  const std::size_t size = ByteReader(bytes).number(newest_first + max_column_size);
  return size > newest_first ? size - newest_first : size;
}

void decode_chunk(ByteView bytes, SlotRange slots, SlotRange wanted, Run& out) {
  DecodedChunk cells;
  cells.decode(bytes, slots, wanted);
  cells.copy_to(out);
}

bool ChunkSplice::is_gapless(ByteView bytes, SlotRange slots) {
  ByteReader in(bytes);
  const Head head(in);
  return head.size == slots.size() && !head.header.has(gap);
}

void ChunkSplice::begin(SlotRange slots) {
  slots_ = slots;
  columns_.resize(field_count);
  for (std::vector<Word>& column : columns_) column.clear();
  for (const Field field : {count, sum, half_spread}) columns_[field].resize(slots.size());
}

void ChunkSplice::add(ByteView bytes, SlotRange slots) {
  GROVE_ASSERT(is_gapless(bytes, slots) && intersection(slots, slots_) == slots);
  ByteReader in(bytes);
  const auto [size, is_newest_first, header] = Head(in);
  columns_.resize(std::max(columns_.size(), field_count + header.band_count));
  const std::size_t first = slots_.end - slots.end;
  for (unsigned column = count; column < field_count + header.band_count; ++column) {
    if (column < field_count && !header.has(column)) continue;
    columns_[column].resize(slots_.size());
    decode_column(in, {.size = size, .is_reversed = !is_newest_first},
                  std::span(columns_[column]).subspan(first, size));
  }
  require_format(in.done(), "a chunk is too long");
  if ((header.usual_sum | header.usual_half_spread) == 0) return;
  for (std::size_t i = first; i < first + size; ++i) {
    columns_[sum][i] += header.usual_sum * columns_[count][i];
    columns_[half_spread][i] += header.usual_half_spread * columns_[count][i];
  }
}

void ChunkSplice::encode(SlotRange slots, Bytes& out) {
  GROVE_ASSERT(intersection(slots, slots_) == slots && !slots.empty() && slots.size() <= max_column_size);
  const auto column = [&](std::size_t index) { return &columns_[index][slots_.end - slots.end]; };
  Header header{.band_count = columns_.size() - field_count};
  for (unsigned field = 0; field < field_count; ++field)
    header.fields |= columns_[field].empty() ? 0 : Word{1} << field;
  encode_fields(header, slots.size(), all_equal({column(count), slots.size()}), column, out);
  for (std::size_t band = field_count; band < columns_.size(); ++band)
    encode_column({column(band), slots.size()}, out);
}

}  // namespace grove::store
