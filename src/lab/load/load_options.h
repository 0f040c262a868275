#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace grove::load {

inline constexpr Micros for_ever = second * 3600 * 24 * 365 * 100;

struct LoadOptions {
  std::uint64_t seed = 0;
  double rounds_per_s = 0;  // 0 is as fast as credit allows.
  bool live = false;        // Takes rounds and their times from the cluster's clock instead.
  Round first_round = 0;
  std::optional<Micros> start_unix;  // Otherwise as soon as every source is attached.
  Micros warm_up = 10 * second;
  Micros measured = 60 * second;
  bool untidy = false;
  bool plausible = false;  // Values as in a room, not uniform.
  bool source_per_sensor = false;
  bool kernel_links = false;  // If not, the sources of a segment split its rate.
  double buffer_s = 600;      // A source refuses readings once it holds this much of a fixed rate.
  unsigned workers = 0;       // 0 suits the machine and the number of connections.
};

}  // namespace grove::load
