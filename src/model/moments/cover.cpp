#include "model/moments/cover.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace grove {
namespace {

RecordShape shape_of(const CoverSeries& part, std::size_t bytes_before) {
  RecordShape shape{.bytes_before = static_cast<std::uint32_t>(bytes_before)};
  shape.count_bits = bits_to_hold(part.count);
  shape.sum_bits = bits_to_hold(Uint128{part.count} * part.steps);
  shape.square_bits = bits_to_hold(Uint128{part.count} * part.steps * part.steps);
  shape.sum_at = whole_bytes(shape.count_bits);
  shape.squares_at = shape.sum_at + whole_bytes(shape.sum_bits);
  shape.bytes = shape.squares_at + whole_bytes(shape.square_bits);
  return shape;
}

}  // namespace

CoverRef make_cover(SensorSet sensors, std::uint64_t incarnation_sum, std::vector<CoverSeries> series) {
  Cover cover{std::move(sensors), incarnation_sum};
  if (!std::ranges::is_sorted(series, {}, &CoverSeries::series))
    std::ranges::sort(series, {}, &CoverSeries::series);
  cover.series.reserve(series.size());
  for (const CoverSeries& part : series) {
    if (!cover.series.empty() && cover.series.back().series == part.series) {
      cover.series.back().count += part.count;
    } else {
      cover.series.push_back(part);
    }
  }
  cover.series.shrink_to_fit();
  cover.shapes.reserve(cover.series.size());
  for (const CoverSeries& part : cover.series) {
    if (part.has_extremes) cover.with_extremes.push_back(static_cast<std::uint32_t>(cover.shapes.size()));
    if (part.band_count > 0) cover.with_bands.push_back(static_cast<std::uint32_t>(cover.shapes.size()));
    cover.bands_per_round += part.band_count;
    const RecordShape& shape = cover.shapes.emplace_back(shape_of(part, cover.bytes_per_round));
    cover.bits_per_round += shape.count_bits + shape.sum_bits + shape.square_bits;
    cover.bytes_per_round += shape.bytes;
  }
  cover.hash = incarnation_sum;
  for (const SensorRange& range : cover.sensors.ranges()) {
    boost::hash_combine(cover.hash, std::uint64_t{range.first} << 32 | range.end);
  }
  return std::make_shared<const Cover>(std::move(cover));
}

CoverRef make_checked_cover(SensorSet sensors, std::uint64_t incarnation_sum,
                            std::vector<CoverSeries> series) {
  std::uint64_t counted = 0;
  for (const CoverSeries& part : series) {
    require_format(part.series < max_sensor_ids && part.steps <= max_steps,
                   "a cover has an impossible series");
    counted += part.count;
  }
  require_format(!sensors.empty() && counted == sensors.size(),
                 "a cover's series do not add up to its sensors");
  return make_cover(std::move(sensors), incarnation_sum, std::move(series));
}

CoverRef narrow_cover(const Cover& cover, const SensorSet& series) {
  require_format(!series.empty() && series.size() <= cover.series.size(), "a wave has impossible series");
  std::vector<CoverSeries> kept;
  kept.reserve(series.size());
  SeriesFinder finder(cover);
  series.for_each([&](SeriesId id) {
    const std::optional<std::size_t> index = finder.find(id);
    require_format(index.has_value(), "a wave has a series that its cover lacks");
    kept.push_back(cover.series[*index]);
  });
  return make_cover(cover.sensors, cover.incarnation_sum, std::move(kept));
}

SensorSet series_ids(const Cover& cover) {
  SensorSet ids;
  for (const CoverSeries& part : cover.series) ids.append(part.series);
  return ids;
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
    out.number(part.packed_metric());
    previous = part.series;
  }
}

CoverRef decode_cover(ByteReader& in) {
  auto sensors = decoded<SensorSet>(in);
  const std::uint64_t incarnation_sum = in.number();
  std::vector<CoverSeries> series(
      in.number<std::size_t>(std::min<std::size_t>(sensors.size(), in.remaining())));
  SeriesId id = 0;
  for (CoverSeries& part : series) {
    id += in.number<SeriesId>(max_sensor_ids - id);
    part = {id, in.number<std::uint32_t>()};
    part.unpack_metric(in.number());
  }
  return make_checked_cover(std::move(sensors), incarnation_sum, std::move(series));
}

}  // namespace grove
