#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lab/check/record.h"

namespace grove::load {

inline constexpr Micros for_ever = second * 3600 * 24 * 365 * 100;

inline constexpr Micros least_lateness = 30 * millisecond;

// Of a logger's period.
inline constexpr double shortest_flush_s = 0.001;
inline constexpr double longest_flush_s = 3600;

class Recording;

struct LoadOptions {
  std::uint64_t seed = 0;
  double rounds_per_s = 0;  // 0 is as fast as credit allows.
  bool live = false;        // Takes rounds and their times from the cluster's clock instead.
  Round first_round = 0;
  std::optional<Micros> start_unix;  // Otherwise as soon as every source is attached.
  std::optional<Micros> warm_up;
  Micros measured = 60 * second;
  check::Values values = check::Values::uniform;
  std::shared_ptr<Recording> recording;  // For a file's values.
  double skip_share = 0;                 // Of readings, drawn anew in each round.
  double dead_share = 0;                 // Of sensors.
  double late_share = 0;                 // Of sensors.
  Micros most_lateness = 400 * millisecond;
  // Each segment is then a gateway's, and its sensors are dealt out to loggers that deliver at these periods.
  std::vector<Micros> loggers;
  std::map<SegmentId, std::vector<Micros>> own_loggers;  // These segments have other periods.
  double highest_rate = 0;                               // A guess in rounds/s, for loggers at full speed.
  std::vector<Micros> round_trips;                       // By segment, if waits are to be told apart by them.
  bool source_per_sensor = false;
  bool kernel_links = false;  // If not, the sources of a segment split its rate.
  double buffer_s = 600;      // A source refuses readings once it holds this much of a fixed rate.
  unsigned workers = 0;       // 0 suits the machine and the number of connections.

  // Coding gains about this much on the bound, and the loggers soon measure the true rate.
  void expect_bound(double bound) { highest_rate = 3 * bound; }
  Micros longest_flush() const {
    Micros longest = loggers.empty() ? 0 : std::ranges::max(loggers);
    for (const auto& [segment, periods] : own_loggers) longest = std::max(longest, std::ranges::max(periods));
    return longest;
  }
  // No round is final before every logger has delivered, and waits take another period to settle.
  Micros warm_up_time() const { return warm_up.value_or(10 * second + 2 * longest_flush()); }
  // How long the load goes on after the measured time. At full speed the sources stop at different rounds,
  // and gateways all flush their loggers and close their leases at once. Neither belongs in the waits.
  Micros run_on(bool is_at_full_speed) const {
    constexpr Micros longest = 3 * second;
    if (is_at_full_speed) return std::min(longest, measured / 4);
    return loggers.empty() ? 0 : std::min(longest, measured / (20 * second) * second);
  }
};

}  // namespace grove::load
