#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "lab/check/record.h"

namespace grove::load {

inline constexpr Micros for_ever = second * 3600 * 24 * 365 * 100;

inline constexpr Micros least_lateness = 30 * millisecond;

class Recording;

struct LoadOptions {
  std::uint64_t seed = 0;
  double rounds_per_s = 0;  // 0 is as fast as credit allows.
  bool live = false;        // Takes rounds and their times from the cluster's clock instead.
  Round first_round = 0;
  std::optional<Micros> start_unix;  // Otherwise as soon as every source is attached.
  Micros warm_up = 10 * second;
  Micros measured = 60 * second;
  check::Values values = check::Values::uniform;
  std::shared_ptr<Recording> recording;  // For a file's values.
  double skip_share = 0;                 // Of readings, drawn anew in each round.
  double dead_share = 0;                 // Of sensors.
  double late_share = 0;                 // Of sensors.
  Micros most_lateness = 400 * millisecond;
  bool source_per_sensor = false;
  bool kernel_links = false;  // If not, the sources of a segment split its rate.
  double buffer_s = 600;      // A source refuses readings once it holds this much of a fixed rate.
  unsigned workers = 0;       // 0 suits the machine and the number of connections.
};

}  // namespace grove::load
