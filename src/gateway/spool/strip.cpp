#include "gateway/spool/strip.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <utility>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// A set of rows or sensors is stored as the first of a run and its length. In the place of the first,
// `scattered` says that a mask follows.
constexpr std::uint64_t scattered = block_rows;
// In the place of a strip's rows, this says that its one row and its set of sensors follow.
constexpr std::uint64_t across = scattered + 1;

constexpr std::size_t max_number_bytes = 10;
constexpr std::size_t max_strip_bytes = 8 * max_number_bytes + block_rows * sizeof(std::uint64_t);

// As ByteWriter::number(), into a buffer that has room. Returns the end.
std::uint8_t* put_number(std::uint8_t* out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<std::uint8_t>(value | 0x80);
  *out = static_cast<std::uint8_t>(value);
  return out + 1;
}

std::uint8_t* put_set(std::uint8_t* out, std::uint64_t set, std::size_t size) {
  const int first = std::countr_zero(set);
  const bool is_run = static_cast<std::size_t>(std::countr_one(set >> first)) == size;
  return put_number(put_number(out, is_run ? first : scattered), is_run ? size : set);
}

std::uint64_t read_set(ByteReader& in, std::uint64_t first) {
  return first == scattered ? in.number() : mask_of({first, first + in.number(block_rows - first)}, 0);
}

std::pair<std::uint64_t, std::uint64_t> range_of(std::span<const std::uint64_t> steps) {
  std::uint64_t least = no_reading;
  std::uint64_t most = 0;
  for (const std::uint64_t value : steps) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  return {least, most};
}

}  // namespace

void StripWriter::add_down(std::uint32_t position, unsigned first_row, std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(first_row + steps.size() <= block_rows);
  static_assert(no_reading == std::numeric_limits<std::uint64_t>::max());
  const auto [least, most] = range_of(steps);
  if (least == no_reading) return;
  if (most != no_reading)
    return append(position, mask_of({first_row, first_row + steps.size()}, 0), 1, steps, least, most);

  std::array<std::uint64_t, block_rows> present;
  std::size_t count = 0;
  RowMask rows = 0;
  for (unsigned row = first_row; const std::uint64_t value : steps) {
    present[count] = value;
    count += value != no_reading ? 1 : 0;
    rows |= RowMask{value != no_reading} << row++;
  }
  const auto own = std::span(present).first(count);
  append(position, rows, 1, own, least, range_of(own).second);
}

void StripWriter::add_across(std::span<const Column> columns, std::size_t index, unsigned row) {
  GROVE_ASSERT(row < block_rows);
  std::array<std::uint64_t, block_rows> steps;
  std::size_t count = 0;
  std::uint32_t first = 0;
  std::uint64_t sensors = 0;
  const auto end_strip = [&] {
    const auto own = std::span(steps).first(std::exchange(count, 0));
    const auto [least, most] = range_of(own);
    if (!own.empty()) append(first, RowMask{1} << row, std::exchange(sensors, 0), own, least, most);
  };
  for (const Column& column : columns) {
    if (column.steps[index] == no_reading) continue;
    // A sensor before the first wraps round to a large distance.
    const std::uint32_t distance = column.position - first;
    if (count == 0 || distance >= block_rows || (sensors >> distance) != 0) {
      end_strip();
      first = column.position;
    }
    sensors |= std::uint64_t{1} << (column.position - first);
    steps[count++] = column.steps[index];
  }
  end_strip();
}

void StripWriter::append(std::uint32_t position, RowMask rows, std::uint64_t sensors,
                         std::span<const std::uint64_t> steps, std::uint64_t least, std::uint64_t most) {
  std::array<std::uint8_t, max_strip_bytes> bytes;
  std::uint8_t* end = put_number(put_number(bytes.data(), position), shift_);
  if (sensors != 1) end = put_number(put_number(end, across), std::countr_zero(rows));
  end = put_number(put_set(end, sensors != 1 ? sensors : rows, steps.size()), least);
  if (steps.size() > 1) {
    const auto width = static_cast<unsigned>(std::bit_width(most - least));
    end = put_number(end, width);
    BitWriter fields(end);
    std::size_t done = 0;
    for (; 4 * width < 64 && done + 4 <= steps.size(); done += 4) {
      const auto field = [&](std::size_t index) { return (steps[done + index] - least) << index * width; };
      fields.put(field(0) | field(1) | field(2) | field(3), 4 * width);
    }
    for (const std::uint64_t value : steps.subspan(done)) fields.put(value - least, width);
    fields.finish();
    end += whole_bytes(width * steps.size());
  }
  out_.insert(out_.end(), bytes.data(), end);
  totals_.rows |= rows;
  totals_.readings += steps.size();
  ++totals_.strips;
  if (is_short(rows)) totals_.short_bytes += end - bytes.data();
}

Strip read_strip(ByteView block, std::size_t& offset) {
  ByteReader in(block.subspan(offset));
  Strip strip;
  strip.position = in.number<std::uint32_t>();
  strip.shift = in.number(no_round);
  if (const std::uint64_t first = in.number(across); first != across) {
    strip.rows = read_set(in, first);
  } else {
    strip.rows = RowMask{1} << in.number(block_rows - 1);
    strip.sensors = read_set(in, in.number(scattered));
  }
  const std::size_t count = strip.count_in(strip.rows);
  require_format(count > 0, "a strip of the spool has no readings");
  strip.least = in.number();
  strip.width = count == 1 ? 0 : in.number<unsigned>(max_field_bits);
  strip.first_bit = 8 * (block.size() - in.remaining());
  in.raw(whole_bytes(strip.width * count));
  offset = block.size() - in.remaining();
  return strip;
}

Bytes merged_strips(ByteView block) {
  struct Merged {
    StripHead head;
    std::array<std::uint64_t, block_rows> steps{};
  };
  std::vector<Merged> all;
  absl::flat_hash_map<std::pair<std::uint32_t, Round>, std::size_t> places;
  for (std::size_t offset = 0; offset < block.size();) {
    const Strip strip = read_strip(block, offset);
    std::size_t* place = nullptr;
    strip.for_each(block, strip.rows, [&](unsigned row, std::uint32_t position, std::uint64_t steps) {
      if (place == nullptr || strip.runs_across())
        place = &places.try_emplace({position, strip.shift}, all.size()).first->second;
      if (*place == all.size() || all[*place].steps.at(row) != no_reading) {
        *place = all.size();
        all.emplace_back(Merged{{position, strip.shift}}).steps.fill(no_reading);
      }
      all[*place].steps.at(row) = steps;
    });
  }
  Bytes merged;
  for (const auto& [head, steps] : all) StripWriter(merged, head.shift).add_down(head.position, 0, steps);
  merged.shrink_to_fit();
  return merged;
}

}  // namespace grove::gateway
