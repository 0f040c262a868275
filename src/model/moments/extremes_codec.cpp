#include "model/moments/extremes_codec.h"

#include <utility>

#include "base/assert.h"
#include "model/moments/rice.h"

namespace grove {
namespace {

// Extremes lie a few standard deviations from the mean, and the record tells both.
struct Centre {
  explicit Centre(const Record& record) : mean(static_cast<std::uint64_t>(record.sum / record.count)) {
    const Uint128 deviations = record.sum_squares - mean * (2 * record.sum - Uint128{mean} * record.count);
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
      : last_(cover.sensors.ranges().front().first), scale_(cover.sensors.size() / cover.series.size()) {}

  void put(CodeWriter& out, SensorId sensor) {
    out.put(sensor == last_ ? 0 : 1, 1);
    if (sensor != last_) out.put(zigzag(std::int64_t{sensor} - std::exchange(last_, sensor)) - 1, scale_);
  }

  SensorId get(CodeReader& in, const Cover& cover) {
    if (in.get(1) == 0) return last_;
    last_ += static_cast<SensorId>(unzigzag(in.get(scale_) + 1));
    require_format(last_ < max_sensor_ids && cover.sensors.contains(last_),
                   "an extreme names a sensor outside its cover");
    return last_;
  }

 private:
  SensorId last_;
  RiceScale scale_;
};

// Calls visit(the series, a record that has readings, the index of its extremes).
template <class Visit>
void for_each_filled_record(const Partial& partial, Visit visit) {
  const Cover& cover = *partial.cover;
  std::size_t cell = 0;
  for (const std::uint32_t index : cover.with_extremes) {
    const RecordShape shape = cover.shapes[index];
    const std::uint8_t* place = &partial.records[partial.start_of(shape)];
    for (std::uint32_t left = partial.round_count(); left > 0; --left, ++cell, place += shape.bytes) {
      const Record record = load_record<Uint128>(place, shape);
      if (record.count != 0) visit(cover.series[index], record, cell);
    }
  }
}

}  // namespace

ByteView encode_extremes(const Partial& partial) {
  GROVE_ASSERT(partial.extremes.size() == partial.extremes_count());
  thread_local Bytes buffer;
  CodeWriter out(buffer);
  HolderCode lowest(*partial.cover);
  HolderCode highest(*partial.cover);
  for_each_filled_record(partial, [&](const CoverSeries&, const Record& record, std::size_t cell) {
    const Extremes& extremes = partial.extremes[cell];
    lowest.put(out, extremes.min_sensor);
    if (record.count == 1) return;
    highest.put(out, extremes.max_sensor);
    const Centre centre(record);
    out.put_rice(centre.mean - extremes.min, centre.rice_parameter);
    out.put_rice(extremes.max - centre.mean, centre.rice_parameter);
  });
  return out.bytes();
}

void decode_extremes(ByteReader& in, Partial& partial) {
  const Cover& cover = *partial.cover;
  partial.clear_extremes();
  CodeReader codes(ByteReader(in).rest());
  HolderCode lowest(cover);
  HolderCode highest(cover);
  for_each_filled_record(partial, [&](const CoverSeries& part, const Record& record, std::size_t cell) {
    const Centre centre(record);
    Extremes& extremes = partial.extremes[cell] = Extremes::of(centre.mean, lowest.get(codes, cover));
    if (record.count > 1) {
      extremes.max_sensor = highest.get(codes, cover);
      extremes.min -= codes.get_rice(centre.rice_parameter);
      extremes.max += codes.get_rice(centre.rice_parameter);
    }
    require_format(extremes.min <= centre.mean && centre.mean <= extremes.max && extremes.max <= part.steps,
                   "a record has impossible extremes");
  });
  in.raw(codes.bytes_read());
}

}  // namespace grove
