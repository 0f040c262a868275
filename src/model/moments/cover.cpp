#include "model/moments/cover.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace grove {

CoverRef make_cover(SensorSet sensors, std::uint64_t incarnation_sum, std::vector<CoverSeries> series) {
  Cover cover{std::move(sensors), incarnation_sum};
  std::ranges::sort(series, {}, &CoverSeries::series);
  for (const CoverSeries& part : series) {
    if (!cover.series.empty() && cover.series.back().series == part.series) {
      cover.series.back().count += part.count;
    } else {
      cover.series.push_back(part);
    }
  }
  for (const CoverSeries& part : cover.series) cover.bits_per_round += part.sum_bits() + part.square_bits();
  cover.hash = incarnation_sum;
  for (const SensorRange& range : cover.sensors.ranges()) {
    boost::hash_combine(cover.hash, std::uint64_t{range.first} << 32 | range.end);
  }
  return std::make_shared<const Cover>(std::move(cover));
}

CoverRef merge_covers(std::span<const CoverRef> covers) {
  std::vector<SensorRange> ranges;
  std::vector<CoverSeries> series;
  std::uint64_t incarnation_sum = 0;
  for (const CoverRef& cover : covers) {
    ranges.insert(ranges.end(), cover->sensors.ranges().begin(), cover->sensors.ranges().end());
    series.insert(series.end(), cover->series.begin(), cover->series.end());
    incarnation_sum += cover->incarnation_sum;
  }
  std::optional<SensorSet> sensors = SensorSet::from_disjoint(std::move(ranges));
  if (!sensors) return nullptr;
  return make_cover(std::move(*sensors), incarnation_sum, std::move(series));
}

void encode(ByteWriter& out, const Cover& cover) {
  encode(out, cover.sensors);
  out.number(cover.incarnation_sum);
  out.number(cover.series.size());
  SeriesId previous = 0;
  for (const CoverSeries& part : cover.series) {
    out.number(part.series - previous);
    out.number(part.count);
    out.number(part.steps);
    previous = part.series;
  }
}

CoverRef decode_cover(ByteReader& in) {
  auto sensors = decoded<SensorSet>(in);
  const std::uint64_t incarnation_sum = in.number();
  std::vector<CoverSeries> series(
      in.number<std::size_t>(std::min<std::size_t>(sensors.size(), in.remaining())));
  SeriesId id = 0;
  std::uint32_t uncounted = sensors.size();
  for (CoverSeries& part : series) {
    id += in.number<SeriesId>(max_sensor_ids - id);
    part = {id, in.number<std::uint32_t>(uncounted), in.number(max_steps)};
    uncounted -= part.count;
  }
  require_format(!sensors.empty() && uncounted == 0, "a cover's series do not add up to its sensors");
  return make_cover(std::move(sensors), incarnation_sum, std::move(series));
}

}  // namespace grove
