#pragma once

#include <vector>

#include "results/view.h"

namespace grove {

// The sensors in service that have no reading in a round.
struct Missing {
  std::vector<SensorId> named;
  // By series: how many more skipped, whose names were dropped on the way.
  std::vector<std::uint64_t> unnamed;
};

// Throws what the reads of cell_reader.h throw.
Missing missing_in(const View& view, Round round);

}  // namespace grove
