#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <span>

#include "lab/check/record.h"

namespace grove::load {

// How long after a fault waits are put down to it.
inline constexpr Micros fault_window = 2 * second;

// How far ahead a source with a wrong clock runs.
inline constexpr Micros clock_lead = 30 * second;

struct FaultNotice {
  enum class SourceFault : std::uint8_t {
    none,
    crash,  // The source loses its memory, and starts again with other values.
    twin,   // A second source offers other values for the same sensors.
    ahead,  // The source's clock is `clock_lead` ahead from now on.
    watch,  // Nothing is done: the trouble comes from outside.
    edit,   // The source is left alone, and the campus gains a segment beside its own.
  };
  static constexpr std::size_t max_segments = std::size_t{1} << 16;

  Micros at = 0;  // From the run's start.
  Micros undone_at = never;
  SourceFault source_fault = SourceFault::none;
  std::bitset<max_segments> segments;  // Those whose path the fault crosses.
};

// A segment's last time without a way to the collector. Times count from the run's start.
struct Absence {
  // Written by the parent.
  std::atomic<Micros> back_at = 0;  // `never` while it is away. Readings due before this are its backlog.
  std::atomic<bool> is_unplugged = false;  // Its gateway is to reach none of its relays.
  // Written by its worker: when it last heard that some of a backlog was saved, or `never` if some was not.
  std::atomic<Micros> backlog_saved_at = 0;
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

  // Written by the parent. `started` publishes what is above it, and `fault_count` the faults.
  check::RunTerms terms;
  Micros start = 0;              // On EventLoop::now()'s clock.
  Micros trouble_from = never;   // The first fault, from the run's start.
  Micros trouble_until = never;  // The end of the last one's window.
  std::atomic<bool> started = false;
  std::atomic<Micros> stop_offering_at = never;  // From the run's start.
  std::atomic<bool> give_up = false;
  std::atomic<std::uint32_t> fault_count = 0;
  std::array<FaultNotice, max_faults> faults;

  std::span<Absence> absences;  // By segment, and shared too.

  std::span<const FaultNotice> faults_so_far() const { return std::span(faults).first(fault_count); }
};

}  // namespace grove::load
