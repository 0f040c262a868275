#pragma once

#include "lab/bench/fault_schedule.h"
#include "lab/load/load_options.h"

// What befalls a portfolio under the troubled load: see docs/dev/benchmarking.md.
namespace grove::bench {

// Some sites that leave together and return together.
struct Outage {
  enum class Kind : std::uint8_t { throughout, storm, single };

  Kind kind = Kind::single;
  Micros from = 0;  // From the run's start.
  Micros until = 0;
  std::vector<std::size_t> sites;

  bool operator==(const Outage&) const = default;
};

// Drawn from the load's seed, and fitted to its length. Throws UserError if there are too few sites.
std::vector<Outage> draw_outages(std::size_t site_count, const load::LoadOptions& load);

// The deaths of leaders and gateways, and the edits.
FaultSchedule troubled_faults(Micros measured);

}  // namespace grove::bench
