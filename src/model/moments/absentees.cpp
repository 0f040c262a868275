#include "model/moments/absentees.h"

#include <algorithm>
#include <iterator>
#include <ranges>

namespace grove {
namespace {

std::vector<SensorId> in_only_one(const std::vector<SensorId>& left, const std::vector<SensorId>& right) {
  std::vector<SensorId> sensors;
  std::ranges::set_symmetric_difference(left, right, std::back_inserter(sensors));
  return sensors;
}

}  // namespace

bool AbsenteeEncoder::observe(const Partial& partial) {
  std::vector<SensorId> skipped_all;
  for (const Skip& skip : partial.skips) {
    if (skip.end - skip.first == partial.round_count() && skipped_all.size() < max_absentees)
      skipped_all.push_back(skip.sensor);
  }
  absentees_.clear();
  std::ranges::set_intersection(skipped_all, skipped_all_, std::back_inserter(absentees_));
  skipped_all_ = std::move(skipped_all);
  return !absentees_.empty();
}

// The changes are written as the skips of one round, so that a whole gateway is one run.
void AbsenteeEncoder::encode(ByteWriter& out, const Partial& partial) {
  std::vector<Skip> skips;
  for (const SensorId sensor : in_only_one(told_, absentees_)) skips.push_back({sensor, 0, 1});
  encode_skips(out, skips, 1);
  told_ = absentees_;

  skips.clear();
  auto absentee = absentees_.begin();
  for (const Skip& skip : partial.skips) {
    if (absentee != absentees_.end() && *absentee == skip.sensor) {
      ++absentee;
    } else {
      skips.push_back(skip);
    }
  }
  encode_skips(out, skips, partial.round_count());
}

void AbsenteeDecoder::decode(ByteReader& in, Partial& partial) {
  const SensorId sensor_end = partial.cover->sensors.end_id();
  std::vector<Skip>& skips = partial.skips;
  decode_skips(in, 1, sensor_end, skips);
  if (!skips.empty()) {
    std::vector<SensorId> changed;
    std::ranges::transform(skips, std::back_inserter(changed), &Skip::sensor);
    absentees_ = in_only_one(absentees_, changed);
    require_format(absentees_.size() <= max_absentees, "a cover has too many absentees");
  }

  std::vector<Skip> others;
  decode_skips(in, partial.round_count(), sensor_end, others);
  for (const Skip& skip : others) {
    require_format(!std::ranges::binary_search(absentees_, skip.sensor), "an absentee has a skip as well");
  }
  const auto whole_skip = [&](SensorId sensor) { return Skip{sensor, 0, partial.round_count()}; };
  skips.clear();
  std::ranges::merge(others, absentees_ | std::views::transform(whole_skip), std::back_inserter(skips));
}

}  // namespace grove
