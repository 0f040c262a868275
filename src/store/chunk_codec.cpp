#include "store/chunk_codec.h"

#include <array>
#include <numeric>

#include "base/assert.h"

// All arithmetic wraps, so any cell comes back as it was, even one that no readings could give.
namespace grove::store {
namespace {

using Word = std::uint64_t;
// A little longer, or one cell's fields would all fall in the same set of the cache.
using Column = std::array<Word, max_column_size + 8>;

// In stored order. A column of zeros is left out, as those from `odd_spread` on nearly always are.
enum Field : std::uint8_t {
  gap,
  count,
  sum,
  half_spread,
  below_mean,
  above_mean,
  min_sensor,
  max_sensor,
  odd_spread,
  sum_high,
  squares_high,
  squares_carry,
  field_count,
};
using Columns = std::array<Column, field_count>;

struct Header {
  Word fields = 0;  // A bit for each that is stored.
  std::size_t band_count = 0;
  // What a reading usually adds. It is taken out of the columns, so that a change of count hardly shows.
  Word usual_sum = 0;
  Word usual_half_spread = 0;

  bool has(unsigned field) const { return (fields >> field & 1) != 0; }
};

// Divides by 1 for a count of 0. A division takes as long as all the rest of a cell's work, so the usual
// counts have a reciprocal. It is 2^63 / count and at most 1 more, which is exact while sum * count is below
// 2^63.
Word divide(Word sum, Word count) {
  constexpr unsigned count_bits = 10;
  static constexpr auto reciprocals = [] {
    std::array<Word, 1 << count_bits> all{};
    for (Word i = 0; i < all.size(); ++i) all[i] = (Word{1} << 63) / std::max<Word>(i, 1) + 1;
    return all;
  }();
  if (count >> count_bits != 0 || sum >> (63 - count_bits) != 0) return sum / std::max<Word>(count, 1);
  return static_cast<Word>(Uint128{2 * sum} * reciprocals[count] >> 64);
}

struct Mean {
  Mean(Word sum, Word count) : floor(divide(sum, count)) {
    const Word rest = sum - floor * count;
    least_squares = floor * (sum + rest) + rest;
  }

  Word floor;
  Word least_squares;  // Of any readings with that sum. The true sum of squares is an even number more.
};

// Fills the columns that may have anything but zeros, and returns a bit for each of those.
Word split(const Run& run, std::size_t first, std::size_t size, Columns& columns) {
  const auto bits = [](Field from, Field to) { return (Word{2} << to) - (Word{1} << from); };
  Word filled = bits(count, half_spread);
  const Sums* const cells = &run.cells.sums[first];
  Column means;
  Word rare = 0;
  for (std::size_t i = 0; i < size; ++i) {
    const Sums sums = cells[i];
    const Mean mean(static_cast<Word>(sums.sum), sums.count);
    const Word spread = static_cast<Word>(sums.sum_squares) - mean.least_squares;
    means[i] = mean.floor;
    columns[count][i] = sums.count;
    columns[sum][i] = static_cast<Word>(sums.sum);
    columns[half_spread][i] = spread / 2;
    rare |= spread % 2 | static_cast<Word>((sums.sum | sums.sum_squares) >> 64) | sums.sum_squares_carry;
  }
  if (const Slot* const slots = &run.slots[first]; slots[size - 1] - slots[0] >= size) {
    filled |= bits(gap, gap);
    for (std::size_t i = 0; i < size; ++i) columns[gap][i] = i == 0 ? 0 : slots[i] - slots[i - 1] - 1;
  }
  if (!run.cells.extremes.empty()) {
    filled |= bits(below_mean, max_sensor);
    for (std::size_t i = 0; i < size; ++i) {
      const Extremes extremes = run.cells.extremes[first + i];
      columns[below_mean][i] = extremes.empty() ? 0 : means[i] - extremes.min;
      columns[above_mean][i] = extremes.empty() ? 0 : extremes.max - means[i];
      columns[min_sensor][i] = SensorId{extremes.min_sensor + 1};  // Nobody is 0.
      columns[max_sensor][i] = SensorId{extremes.max_sensor + 1};
    }
  }
  if (rare == 0) return filled;
  for (std::size_t i = 0; i < size; ++i) {
    const Sums sums = cells[i];
    const Mean mean(static_cast<Word>(sums.sum), sums.count);
    columns[odd_spread][i] = (static_cast<Word>(sums.sum_squares) - mean.least_squares) % 2;
    columns[sum_high][i] = static_cast<Word>(sums.sum >> 64);
    columns[squares_high][i] = static_cast<Word>(sums.sum_squares >> 64);
    columns[squares_carry][i] = sums.sum_squares_carry;
  }
  return filled | bits(odd_spread, squares_carry);
}

bool all_equal(std::span<const Word> values) {
  return std::equal(values.begin() + 1, values.end(), values.begin());
}

// Returns what it took out for each reading.
Word take_out_usual(std::span<const Word> counts, Column& column) {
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

void join(const Columns& columns, const Header& header, std::size_t first, Cells& out) {
  static constexpr Column zeros{};
  const auto column = [&](Field field) { return header.has(field) ? &columns[field][first] : zeros.data(); };
  const std::span<Sums> cells = out.sums;
  const Word usual_sum = header.usual_sum;
  const Word usual_half_spread = header.usual_half_spread;
  const Word* const counts = column(count);
  const Word* const sums = column(sum);
  const Word* const half_spreads = column(half_spread);
  Column means;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const Word readings = counts[i];
    const Word low_sum = sums[i] + usual_sum * readings;
    const Mean mean(low_sum, readings);
    means[i] = mean.floor;
    cells[i].sum = low_sum;
    cells[i].sum_squares = mean.least_squares + 2 * (half_spreads[i] + usual_half_spread * readings);
    cells[i].sum_squares_carry = 0;
    cells[i].count = readings;
  }
  for (std::size_t i = 0; i < cells.size() && header.fields >> odd_spread != 0; ++i) {
    const Word low_squares = static_cast<Word>(cells[i].sum_squares) + column(odd_spread)[i];
    cells[i].sum |= Uint128{column(sum_high)[i]} << 64;
    cells[i].sum_squares = Uint128{column(squares_high)[i]} << 64 | low_squares;
    cells[i].sum_squares_carry = column(squares_carry)[i];
  }

  out.extremes.resize(header.has(min_sensor) ? cells.size() : 0);
  const std::array in{column(below_mean), column(above_mean), column(min_sensor), column(max_sensor)};
  for (std::size_t i = 0; Extremes & extremes : out.extremes) {
    const auto [below, above, lowest, highest] = in;
    extremes = lowest[i] == 0
                   ? Extremes{}
                   : Extremes{means[i] - below[i], means[i] + above[i], static_cast<SensorId>(lowest[i] - 1),
                              static_cast<SensorId>(highest[i] - 1)};
    ++i;
  }
}

// Turns the gaps into slots.
void read_slots(ByteReader& in, const Header& header, SlotRange slots, std::span<Word> out) {
  if (!header.has(gap)) {
    require_format(slots.size() == out.size(), "a chunk's cells do not fill its slots");
    return std::iota(out.begin(), out.end(), slots.first);
  }
  decode_column(in, out.size(), out);
  require_format(out.front() == 0, "a chunk starts late");
  for (Word& slot : out) {
    require_format(slot < slots.size(), "a cell is outside its chunk");
    slot += slots.first;
    slots.first = slot + 1;
  }
  require_format(slots.empty(), "a chunk ends early");
}

}  // namespace

void encode_chunk(const Run& run, std::size_t first, std::size_t end, Bytes& out) {
  const std::size_t size = end - first;
  GROVE_ASSERT(first < end && size <= max_column_size && run.cells.band_count <= max_bands);
  Columns columns;
  Header header{.fields = split(run, first, size, columns), .band_count = run.cells.band_count};
  const auto values = [&](unsigned field) { return std::span(columns[field]).first(size); };
  if (!all_equal(values(count))) {
    header.usual_sum = take_out_usual(values(count), columns[sum]);
    header.usual_half_spread = take_out_usual(values(count), columns[half_spread]);
  }
  for (unsigned field = 0; field < field_count; ++field) {
    if (header.has(field) && columns[field][0] == 0 && all_equal(values(field)))
      header.fields -= Word{1} << field;
  }
  for (const Word number :
       {size, header.fields, header.band_count, header.usual_sum, header.usual_half_spread})
    ByteWriter(out).number(number);
  for (unsigned field = 0; field < field_count; ++field) {
    if (header.has(field)) encode_column(values(field), out);
  }
  for (std::size_t band = 0; band < header.band_count; ++band) {
    Column counts;
    for (std::size_t i = 0; i < size; ++i)
      counts[i] = run.cells.bands[(first + i) * header.band_count + band];
    encode_column(std::span(counts).first(size), out);
  }
}

std::size_t cell_count_of_chunk(ByteView bytes) { return ByteReader(bytes).number(max_column_size); }

void decode_chunk(ByteView bytes, SlotRange slots, SlotRange wanted, Run& out) {
  ByteReader in(bytes);
  const std::size_t size = in.number(max_column_size);
  require_format(size > 0, "a chunk is empty");
  const Header header{in.number((1U << field_count) - 1), in.number(max_bands), in.number(), in.number()};
  Columns columns;
  const std::span all_slots(columns[gap].data(), size);
  read_slots(in, header, slots, all_slots);
  const std::size_t first = std::ranges::lower_bound(all_slots, wanted.first) - all_slots.begin();
  const std::size_t end = std::ranges::lower_bound(all_slots, wanted.end) - all_slots.begin();
  if (first >= end) return out.clear();

  out.slots.assign(all_slots.begin() + first, all_slots.begin() + end);
  out.cells.band_count = header.band_count;
  out.cells.resize(end - first);
  for (unsigned field = count; field < field_count; ++field) {
    if (header.has(field)) decode_column(in, size, std::span(columns[field]).first(end));
  }
  join(columns, header, first, out.cells);
  for (std::size_t band = 0; band < header.band_count; ++band) {
    Column counts;
    decode_column(in, size, std::span(counts).first(end));
    for (std::size_t i = first; i < end; ++i)
      out.cells.bands[(i - first) * header.band_count + band] = counts[i];
  }
  require_format(in.done(), "a chunk is too long");
}

}  // namespace grove::store
