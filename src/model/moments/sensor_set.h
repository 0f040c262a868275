#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/codec.h"

namespace grove {

inline constexpr SensorId max_sensor_ids = SensorId{1} << 24;

struct SensorRange {
  SensorId first = 0;
  SensorId end = 0;

  bool operator==(const SensorRange&) const = default;
};

// Sensor ids as sorted ranges that neither touch nor overlap.
class SensorSet {
 public:
  // Requires ids above all that the set holds.
  void append(SensorRange range);
  void append(SensorId sensor) { append({sensor, sensor + 1}); }

  // Nothing if any two of the ranges overlap.
  static std::optional<SensorSet> from_disjoint(std::vector<SensorRange> ranges);

  std::span<const SensorRange> ranges() const { return ranges_; }
  std::uint32_t size() const { return size_; }
  bool empty() const { return ranges_.empty(); }
  SensorId end_id() const { return empty() ? 0 : ranges_.back().end; }
  bool contains(SensorId sensor) const;
  bool contains(SensorRange range) const;
  bool overlaps(const SensorSet& other) const;

  template <class Visit>
  void for_each(Visit visit) const {
    for (const SensorRange& range : ranges_) {
      for (SensorId sensor = range.first; sensor < range.end; ++sensor) visit(sensor);
    }
  }

  bool operator==(const SensorSet&) const = default;

 private:
  std::vector<SensorRange> ranges_;
  std::uint32_t size_ = 0;
};

void encode(ByteWriter& out, const SensorSet& set);
void decode(ByteReader& in, SensorSet& set);

}  // namespace grove
