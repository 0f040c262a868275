#pragma once

#include <memory>

#include "sim/network.h"
#include "study/tally.h"

namespace grove::study {

struct Options {
  double rounds_per_s = 0;  // 0 is as fast as credit allows.
  bool untidy = false;
  bool source_per_sensor = false;
  double spread_ms = 2;     // At a fixed rate, each source offers its row up to this long after it is due.
  double warm_up_s = 1.5;   // At full speed, at least two windows.
  double measured_s = 3;    // At full speed, at least five windows.
  Micros link_delay = 200;  // Each packet takes from 1 to 2 times this, besides its time on the wire.
  bool stall_a_source = false;
  bool kill_busiest = false;  // Without closing its connections, as in a power loss.
  std::uint64_t seed = 1;
  bool verbose = false;
};

// What the nodes of one run share.
struct Stage {
  Options options;
  std::shared_ptr<const Campus> campus;
  sim::Random random{options.seed};
  sim::Network network{random};
  Tally tally{*campus};
  Micros load_start = never;
};

}  // namespace grove::study
