#include "model/moments/cover_codec.h"

#include "model/moments/name_codec.h"

namespace grove {
namespace {

// Metrics are few, so each one's steps are spelled out once in a cover, and then go by their position.
constexpr std::size_t max_listed_steps = 64;

void encode_steps(ByteWriter& out, std::uint64_t steps, std::vector<std::uint64_t>& listed) {
  const auto known = std::ranges::find(listed, steps);
  out.number(known - listed.begin());
  if (known != listed.end()) return;
  out.number(steps);
  if (listed.size() < max_listed_steps) listed.push_back(steps);
}

std::uint64_t decode_steps(ByteReader& in, std::vector<std::uint64_t>& listed) {
  const auto position = in.number<std::size_t>(listed.size());
  if (position < listed.size()) return listed[position];
  const std::uint64_t steps = in.number();
  if (listed.size() < max_listed_steps) listed.push_back(steps);
  return steps;
}

}  // namespace

// After the ids, in turn: how many series are as they were, and one that is not.
void encode_new_cover(ByteWriter& out, const Cover& cover, const CoverSlots& slots) {
  encode_changes(out, {}, cover.sensors);
  const SensorSet ids = series_ids(cover);
  encode_changes(out, {}, ids);
  out.number(cover.incarnation_sum);
  std::vector<std::uint64_t> listed_steps;
  std::size_t unchanged = 0;
  const std::vector<const CoverSeries*> lasts = slots.last_of(ids);
  for (std::size_t index = 0; index < lasts.size(); ++index) {
    const CoverSeries& part = cover.series[index];
    if (lasts[index] != nullptr && *lasts[index] == part) {
      ++unchanged;
      continue;
    }
    out.number(std::exchange(unchanged, 0));
    out.number(part.count);
    encode_steps(out, part.packed_metric(), listed_steps);
  }
  out.number(unchanged);
}

CoverRef decode_new_cover(ByteReader& in, const CoverSlots& slots) {
  SensorSet sensors = decode_changes(in, {});
  const SensorSet ids = decode_changes(in, {});
  const std::uint64_t incarnation_sum = in.number();
  std::vector<std::uint64_t> listed_steps;
  require_format(ids.size() <= in.remaining() + slots.series_count(),
                 "a cover has series that were never named");
  const std::vector<const CoverSeries*> lasts = slots.last_of(ids);
  std::vector<CoverSeries> series;
  series.reserve(lasts.size());
  std::uint64_t unchanged = in.number();
  ids.for_each([&](SeriesId id) {
    if (unchanged == 0) {
      series.push_back({id, in.number<std::uint32_t>()});
      series.back().unpack_metric(decode_steps(in, listed_steps));
      unchanged = in.number();
      return;
    }
    const CoverSeries* last = lasts[series.size()];
    require_format(last != nullptr, "a cover refers to a series that was never named");
    series.push_back(*last);
    --unchanged;
  });
  return make_checked_cover(std::move(sensors), incarnation_sum, std::move(series));
}

}  // namespace grove
