#include <roaring/roaring.h>

#include <memory>

#include "study/design.h"

namespace grove::study {
namespace {

Bytes as_bitmap(const SensorSet& set) {
  const SensorId first = set.ranges().front().first;
  Bytes bytes;
  ByteWriter(bytes).number(first);
  const std::size_t start = bytes.size();
  bytes.resize(start + whole_bytes(set.end_id() - first));
  set.for_each([&](SensorId id) { bytes[start + (id - first) / 8] |= 1U << (id - first) % 8; });
  return bytes;
}

Bytes as_roaring(const SensorSet& set) {
  const std::unique_ptr<roaring_bitmap_t, decltype(&roaring_bitmap_free)> bitmap(roaring_bitmap_create(),
                                                                                 roaring_bitmap_free);
  for (const SensorRange& range : set.ranges())
    roaring_bitmap_add_range(bitmap.get(), range.first, range.end);
  roaring_bitmap_run_optimize(bitmap.get());
  Bytes bytes(roaring_bitmap_portable_size_in_bytes(bitmap.get()));
  roaring_bitmap_portable_serialize(bitmap.get(), reinterpret_cast<char*>(bytes.data()));
  return bytes;
}

Bytes as_ranges(const SensorSet& set) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, set);
  return bytes;
}

// The widths in bytes of the flow model's count, sum and sum of squares.
std::array<std::size_t, 3> model_widths(const CoverSeries& part) {
  const Uint128 sensors = design.campus->series[part.series].sensor_count;
  return {whole_bytes(bits_to_hold(sensors)), whole_bytes(bits_to_hold(sensors * part.steps)),
          whole_bytes(bits_to_hold(sensors * part.steps * part.steps))};
}

void write_fixed(ByteWriter& out, Uint128 value, std::size_t width) {
  out.raw(ByteView(reinterpret_cast<const std::uint8_t*>(&value), width));
}

Uint128 read_fixed(ByteReader& in, std::size_t width) {
  Uint128 value = 0;
  std::ranges::copy(in.raw(width), reinterpret_cast<std::uint8_t*>(&value));
  return value;
}

}  // namespace

// A set that is spelled out in every frame is sent but not parsed: the receiver still uses its named cover.
// So the links pay the full price of each encoding, and the processors none.
void write_set_and_sums(ByteWriter& out, const Partial& partial) {
  if (design.sets != SetCode::named) {
    const auto spell = design.sets == SetCode::ranges   ? as_ranges
                       : design.sets == SetCode::bitmap ? as_bitmap
                                                        : as_roaring;
    const Bytes spelled = spell(partial.cover->sensors);
    out.number(spelled.size());
    out.raw(spelled);
  }
  if (!design.model_records) return out.raw(partial.sums);
  for_each_record(partial, [&](std::size_t index, std::uint32_t /*round*/, Uint128 sum, Uint128 sum_squares) {
    const CoverSeries& part = partial.cover->series[index];
    const auto [count_width, sum_width, square_width] = model_widths(part);
    write_fixed(out, part.count, count_width);
    write_fixed(out, sum, sum_width);
    write_fixed(out, sum_squares, square_width);
  });
}

ByteView read_set_and_sums(ByteReader& in, const Partial& partial) {
  if (design.sets != SetCode::named) in.raw(in.number());
  if (!design.model_records) return in.raw(partial.sums_size());
  static Partial packed;
  packed.rounds = partial.rounds;
  packed.cover = partial.cover;
  pack_records(packed, [&](std::size_t index, std::uint32_t /*round*/) {
    const auto [count_width, sum_width, square_width] = model_widths(partial.cover->series[index]);
    in.raw(count_width);
    const Uint128 sum = read_fixed(in, sum_width);
    return Sums{sum, read_fixed(in, square_width)};
  });
  return packed.sums;
}

}  // namespace grove::study
