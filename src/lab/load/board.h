#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <span>

#include "lab/check/record.h"

namespace grove::load {

// How long after a fault waits are put down to it.
inline constexpr Micros fault_window = 2 * second;

struct FaultNotice {
  enum class SourceFault : std::uint8_t {
    none,
    crash,  // The source loses its memory, and starts again with other values.
    twin,   // A second source offers other values for the same sensors.
  };
  static constexpr std::size_t max_segments = std::size_t{1} << 16;

  Micros at = 0;  // From the run's start.
  SourceFault source_fault = SourceFault::none;
  std::bitset<max_segments> segments;  // Those whose path the fault crosses.
};

// The memory that a load's worker processes share with their parent.
struct Board {
  static constexpr std::size_t max_faults = 2048;

  // Written by the workers.
  std::atomic<std::uint64_t> attached = 0;
  std::atomic<std::uint64_t> saved = 0;
  std::atomic<std::uint64_t> refused = 0;
  std::atomic<Micros> clock_origin_unix = 0;
  std::atomic<Micros> clock_period = 0;

  // Written by the parent. `started` publishes `terms` and `start`, and `fault_count` the faults.
  check::RunTerms terms;
  Micros start = 0;  // On EventLoop::now()'s clock.
  std::atomic<bool> started = false;
  std::atomic<Micros> stop_offering_at = never;  // From the run's start.
  std::atomic<bool> give_up = false;
  std::atomic<std::uint32_t> fault_count = 0;
  std::array<FaultNotice, max_faults> faults;

  std::span<const FaultNotice> faults_so_far() const { return std::span(faults).first(fault_count); }
};

}  // namespace grove::load
