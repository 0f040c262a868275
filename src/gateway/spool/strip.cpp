#include "gateway/spool/strip.h"

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// In the place of the first of a run of rows. A mask follows.
constexpr std::uint64_t scattered = block_rows;

void encode_rows(ByteWriter& out, RowMask rows) {
  const int first = std::countr_zero(rows);
  const int count = std::popcount(rows);
  const bool is_run = std::countr_one(rows >> first) == count;
  out.number(is_run ? first : scattered);
  out.number(is_run ? count : rows);
}

RowMask decode_rows(ByteReader& in) {
  const std::uint64_t first = in.number(scattered);
  return first == scattered ? in.number() : mask_of({first, first + in.number(block_rows - first)}, 0);
}

}  // namespace

RowMask append_strip(Bytes& block, const StripHead& head, unsigned first_row,
                     std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(first_row + steps.size() <= block_rows);
  static_assert(no_reading + 1 == 0);
  std::uint64_t least = no_reading;
  std::uint64_t past_most = 0;
  RowMask rows = 0;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    least = std::min(least, steps[index]);
    past_most = std::max(past_most, steps[index] + 1);
    rows |= RowMask{steps[index] != no_reading} << (first_row + index);
  }
  if (rows == 0) return 0;

  ByteWriter out(block);
  out.number(head.position);
  out.number(head.shift);
  encode_rows(out, rows);
  out.number(least);
  if (std::has_single_bit(rows)) return rows;
  const auto width = static_cast<unsigned>(std::bit_width(past_most - 1 - least));
  out.number(width);
  const std::size_t start = block.size();
  block.resize(start + whole_bytes(std::size_t{width} * std::popcount(rows)));
  BitWriter fields(block.data() + start);
  for (const std::uint64_t value : steps) {
    if (value != no_reading) fields.put(value - least, width);
  }
  fields.finish();
  return rows;
}

Strip read_strip(ByteView block, std::size_t& offset) {
  ByteReader in(block.subspan(offset));
  Strip strip;
  strip.position = in.number<std::uint32_t>();
  strip.shift = in.number(no_round);
  strip.rows = decode_rows(in);
  require_format(strip.rows != 0, "a strip of the spool has no readings");
  strip.least = in.number();
  strip.width = std::has_single_bit(strip.rows) ? 0 : in.number<unsigned>(max_field_bits);
  strip.first_bit = 8 * (block.size() - in.remaining());
  in.raw(whole_bytes(std::size_t{strip.width} * std::popcount(strip.rows)));
  offset = block.size() - in.remaining();
  return strip;
}

Bytes merged_strips(ByteView block) {
  struct Column {
    StripHead head;
    RowMask rows = 0;
    std::array<std::uint64_t, block_rows> steps{};
  };
  std::vector<Column> columns;
  absl::flat_hash_map<std::pair<std::uint32_t, Round>, std::size_t> places;
  for (std::size_t offset = 0; offset < block.size();) {
    const Strip strip = read_strip(block, offset);
    std::size_t& place = places.try_emplace({strip.position, strip.shift}, columns.size()).first->second;
    if (place == columns.size() || (columns[place].rows & strip.rows) != 0) {
      place = columns.size();
      columns.emplace_back(Column{strip}).steps.fill(no_reading);
    }
    Column& column = columns[place];
    column.rows |= strip.rows;
    strip.for_each(block, strip.rows,
                   [&](unsigned row, std::uint64_t steps) { column.steps.at(row) = steps; });
  }
  Bytes merged;
  for (const Column& column : columns) append_strip(merged, column.head, 0, column.steps);
  merged.shrink_to_fit();
  return merged;
}

}  // namespace grove::gateway
