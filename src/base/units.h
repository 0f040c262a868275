#pragma once

#include <cstdint>
#include <limits>

namespace grove {

using Round = std::uint64_t;
using SensorId = std::uint32_t;
using SeriesId = std::uint32_t;
using MetricId = std::uint32_t;
using SegmentId = std::uint32_t;
using NodeId = std::uint32_t;
using LogIndex = std::uint64_t;
using Uint128 = unsigned __int128;

// A duration, or an instant on a monotonic clock that the driver owns.
using Micros = std::int64_t;

inline constexpr Micros millisecond = 1'000;
inline constexpr Micros second = 1'000'000;
inline constexpr Micros never = std::numeric_limits<Micros>::max();

inline constexpr NodeId collector_node = 0;
inline constexpr NodeId no_node = std::numeric_limits<NodeId>::max();

// Above every real round, and low enough that adding a window to it cannot overflow.
inline constexpr Round no_round = Round{1} << 62;

// The rounds first, first + 1, ..., end - 1.
struct RoundRange {
  Round first = 0;
  Round end = 0;

  bool empty() const { return first >= end; }
  Round size() const { return end - first; }
  bool operator==(const RoundRange&) const = default;
};

}  // namespace grove
