#include "model/moments/band_codec.h"

#include "base/assert.h"
#include "model/moments/rice.h"

namespace grove {
namespace {

// Walks the counts that are not implied by those before them and by their record's count. Each call of
// code(the count, how many readings are in no band yet, the same band's count in the series' previous record
// or null, a scale) returns the count. Then last(the last band's count, what is left for it) ends the record.
template <class MaybeConstPartial, class Code, class Last>
void walk(MaybeConstPartial& partial, Code code, Last last) {
  const std::uint32_t* previous = nullptr;
  RiceScale scale;
  for_each_bands(partial, partial.rounds, [&](std::size_t index, std::uint32_t offset, auto counts) {
    if (offset == 0) previous = nullptr;
    const RecordShape shape = partial.cover->shapes[index];
    auto left = load_field<std::uint32_t>(
        &partial.records[partial.start_of(shape) + std::size_t{offset} * shape.bytes], shape.count_bits);
    if (left == 0) return;
    for (std::size_t band = 0; band + 1 < counts.size() && left > 0; ++band)
      left -= code(counts[band], left, previous == nullptr ? nullptr : previous + band, scale);
    last(counts.back(), left);
    previous = counts.data();
  });
}

}  // namespace

ByteView encode_bands(const Partial& partial) {
  if (partial.cover->with_bands.empty()) return {};
  GROVE_ASSERT(partial.band_counts.size() == partial.cover->bands_per_round * partial.round_count());
  thread_local Bytes buffer;
  CodeWriter out(buffer);
  const auto put = [&](std::uint32_t count, std::uint32_t left, const std::uint32_t* before,
                       RiceScale& scale) {
    if (before == nullptr) {
      out.put(count, std::bit_width(left));
    } else {
      out.put(zigzag(std::int64_t{count} - *before), scale);
    }
    return count;
  };
  walk(partial, put, [](std::uint32_t, std::uint32_t) {});
  return out.bytes();
}

void decode_bands(ByteReader& in, Partial& partial) {
  partial.clear_bands();
  if (partial.band_counts.empty()) return;
  CodeReader codes(ByteReader(in).rest());
  const auto get = [&](std::uint32_t& count, std::uint32_t left, const std::uint32_t* before,
                       RiceScale& scale) {
    const std::uint64_t value = before == nullptr
                                    ? codes.get(std::bit_width(left))
                                    : *before + static_cast<std::uint64_t>(unzigzag(codes.get(scale)));
    require_format(value <= left, "a record's bands have more readings than it has");
    return count = static_cast<std::uint32_t>(value);
  };
  walk(partial, get, [](std::uint32_t& count, std::uint32_t left) { count = left; });
  in.raw(codes.bytes_read());
}

}  // namespace grove
