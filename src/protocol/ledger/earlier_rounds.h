#pragma once

#include <span>
#include <vector>

#include "model/moments/former_place.h"
#include "model/moments/sensor_set.h"
#include "protocol/ledger/namesakes.h"

namespace grove {

// A gateway takes a sensor's open rounds along to its new id, even those from before the edit. By then their
// rows may be complete in every group but the sensor's old one, so that is where such readings must count.
struct EarlierRounds {
  std::vector<FormerPlace> places;  // The newest edit first. The last that fits a reading holds.
  // One of the sensors cannot count in its old group before this round: it had none, or its scale has
  // changed.
  Round closed_below = 0;

  // `version_starts` begins with the first round of version 1.
  static EarlierRounds of(const SensorSet& sensors, const Campus& campus, const Namesakes& namesakes,
                          std::span<const Round> version_starts, Round final_below);
};

}  // namespace grove
