#include "model/moments/sensor_set.h"

#include <algorithm>

#include "base/assert.h"

namespace grove {

void SensorSet::append(SensorRange range) {
  if (range.first == range.end) return;
  GROVE_ASSERT(range.first >= end_id());
  size_ += range.end - range.first;
  if (!empty() && ranges_.back().end == range.first) {
    ranges_.back().end = range.end;
  } else {
    ranges_.push_back(range);
  }
}

std::optional<SensorSet> SensorSet::from_disjoint(std::vector<SensorRange> ranges) {
  std::ranges::sort(ranges, {}, &SensorRange::first);
  SensorSet set;
  for (const SensorRange& range : ranges) {
    if (range.first < set.end_id()) return std::nullopt;
    set.append(range);
  }
  return set;
}

bool SensorSet::contains(SensorId sensor) const { return contains({sensor, sensor + 1}); }

bool SensorSet::contains(SensorRange range) const {
  const auto own = std::ranges::upper_bound(ranges_, range.first, {}, &SensorRange::end);
  return own != ranges_.end() && own->first <= range.first && range.end <= own->end;
}

bool SensorSet::overlaps(const SensorSet& other) const {
  return std::ranges::any_of(ranges_, [&](SensorRange own) {
    const auto next = std::ranges::upper_bound(other.ranges_, own.first, {}, &SensorRange::end);
    return next != other.ranges_.end() && next->first < own.end;
  });
}

void encode(ByteWriter& out, const SensorSet& set) {
  out.number(set.ranges().size());
  SensorId previous_end = 0;
  for (const SensorRange& range : set.ranges()) {
    out.number(range.first - previous_end);
    out.number(range.end - range.first);
    previous_end = range.end;
  }
}

void decode(ByteReader& in, SensorSet& set) {
  set = {};
  for (std::size_t left = in.count(); left > 0; --left) {
    const SensorId first = set.end_id() + in.number<SensorId>(max_sensor_ids - set.end_id());
    set.append({first, first + in.number<SensorId>(max_sensor_ids - first)});
  }
}

}  // namespace grove
