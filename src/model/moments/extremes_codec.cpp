#include "model/moments/extremes_codec.h"

#include <utility>

#include "base/assert.h"
#include "model/moments/rice.h"
#include "model/moments/stripes.h"

namespace grove {
namespace {

// Extremes lie a few standard deviations from the mean, and the record tells both.
struct Centre {
  template <class Word>
  explicit Centre(const BasicRecord<Word>& record)
      : mean(static_cast<std::uint64_t>(record.sum / record.count)) {
    const Word sum_and_rest = 2 * record.sum - Word{mean} * record.count;
    const Uint128 deviations = record.sum_squares - Uint128{mean} * sum_and_rest;
    const int variance_bits =
        static_cast<int>(bits_to_hold(deviations)) - static_cast<int>(std::bit_width(record.count));
    rice_parameter = std::clamp<int>((variance_bits + 1) / 2, 0, max_rice_parameter);
  }

  std::uint64_t mean;
  unsigned rice_parameter = 0;
};

// A sensor goes by how far its id is from the last that held this extreme, or as one bit if it is the same.
class HolderCode {
 public:
  explicit HolderCode(const Cover& cover)
      : range_(cover.sensors.ranges().front()),
        last_(range_.first),
        scale_(cover.sensors.size() / cover.series.size()) {}

  void put(CodeWriter& out, SensorId sensor) {
    if (sensor == last_) return out.put(0, 1);
    const std::uint64_t distance = zigzag(std::int64_t{sensor} - std::exchange(last_, sensor)) - 1;
    out.put(1, 1);
    out.put(distance, scale_);
  }

  SensorId get(CodeReader& in, const Cover& cover) {
    if (in.get(1) == 0) return last_;
    last_ += static_cast<SensorId>(unzigzag(in.get(scale_) + 1));
    if (last_ < range_.first || last_ >= range_.end) range_ = range_with(last_, cover);
    return last_;
  }

 private:
  [[gnu::noinline]] static SensorRange range_with(SensorId sensor, const Cover& cover) {
    const std::span<const SensorRange> ranges = cover.sensors.ranges();
    const auto range = std::ranges::upper_bound(ranges, sensor, {}, &SensorRange::end);
    require_format(range != ranges.end() && range->first <= sensor,
                   "an extreme names a sensor outside its cover");
    return *range;
  }

  SensorRange range_;  // Of the cover, in which the decoder has last found the sensor.
  SensorId last_;
  RiceScale scale_;
};

// Calls visit(the series' steps, a BasicRecord that has readings, its extremes). It empties the other
// extremes, if it may.
template <class MaybeConstPartial, class Visit>
void for_each_filled_record(MaybeConstPartial& partial, Stripe stripe, Visit visit) {
  const Cover& cover = *partial.cover;
  const std::size_t rounds = partial.round_count();
  const auto first = std::ranges::lower_bound(cover.with_extremes, stripe.first);
  auto* extremes = partial.extremes.data() + (first - cover.with_extremes.begin()) * rounds;
  for (const std::uint32_t index :
       std::span(first, std::ranges::lower_bound(cover.with_extremes, stripe.end))) {
    const RecordShape shape = cover.shapes[index];
    const std::uint64_t steps = cover.series[index].steps;
    const std::uint8_t* place = &partial.records[shape.bytes_before * rounds];
    const auto visit_series = [&]<class Word>(Word /*of_its_records*/) {
      for (const auto* const end = extremes + rounds; extremes != end; ++extremes, place += shape.bytes) {
        const auto record = load_record<Word>(place, shape);
        if (record.count != 0) {
          visit(steps, record, *extremes);
        } else if constexpr (!std::is_const_v<MaybeConstPartial>) {
          *extremes = {};
        }
      }
    };
    shape.fits_a_word() ? visit_series(std::uint64_t{}) : visit_series(Uint128{});
  }
}

// Both are flattened, so that the stream and the holders stay in registers.
[[gnu::flatten]] ByteView encode_stripe(const Partial& partial, Stripe stripe) {
  thread_local Bytes buffer;
  CodeWriter out(buffer);
  HolderCode lowest(*partial.cover);
  HolderCode highest(*partial.cover);
  for_each_filled_record(partial, stripe,
                         [&](std::uint64_t /*steps*/, const auto& record, const Extremes& extremes) {
                           lowest.put(out, extremes.min_sensor);
                           if (record.count == 1) return;
                           highest.put(out, extremes.max_sensor);
                           const Centre centre(record);
                           out.put_rice(centre.mean - extremes.min, centre.rice_parameter);
                           out.put_rice(extremes.max - centre.mean, centre.rice_parameter);
                         });
  return out.bytes();
}

[[gnu::flatten]] std::size_t decode_stripe(Partial& partial, Stripe stripe, ByteView coded) {
  const Cover& cover = *partial.cover;
  CodeReader codes(coded);
  HolderCode lowest(cover);
  HolderCode highest(cover);
  for_each_filled_record(partial, stripe, [&](std::uint64_t steps, const auto& record, Extremes& decoded) {
    const Centre centre(record);
    Extremes extremes = Extremes::of(centre.mean, lowest.get(codes, cover));
    if (record.count > 1) {
      extremes.max_sensor = highest.get(codes, cover);
      extremes.min -= codes.get_rice(centre.rice_parameter);
      extremes.max += codes.get_rice(centre.rice_parameter);
    }
    require_format(extremes.min <= centre.mean && centre.mean <= extremes.max && extremes.max <= steps,
                   "a record has impossible extremes");
    decoded = extremes;
  });
  return codes.bytes_read();
}

}  // namespace

ByteView encode_extremes(const Partial& partial, RecordOrder order) {
  GROVE_ASSERT(partial.extremes.size() == partial.extremes_count());
  thread_local Bytes joined;
  return encode_stripes(partial, order, joined,
                        [&](Stripe stripe) { return encode_stripe(partial, stripe); });
}

void decode_extremes(ByteReader& in, Partial& partial, RecordOrder order) {
  partial.extremes.resize(partial.extremes_count());
  decode_stripes(in, partial, order,
                 [&](Stripe stripe, ByteView coded) { return decode_stripe(partial, stripe, coded); });
}

}  // namespace grove
