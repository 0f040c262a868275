#pragma once

#include <span>
#include <vector>

#include "model/moments/claim.h"
#include "protocol/ledger/namesakes.h"

namespace grove {

// A gateway takes a sensor's open rounds along to its new id, even those from before the edit. By then their
// rows may be complete in every group but the sensor's old one, so that is where such readings must count.
struct EarlierRounds {
  std::vector<FormerPlace> places;  // The newest edit first. The last that fits a reading holds.
  // These cannot count in their old groups before these rounds: they had none, or their scales have changed.
  std::vector<SensorsFrom> closed_below;
  // These retired ids' sensors were out of service from these rounds on, even if they are back.
  std::vector<SensorsFrom> removals;

  // `version_starts` begins with the first round of version 1.
  static EarlierRounds of(const SensorSet& sensors, const Campus& campus, const Namesakes& namesakes,
                          std::span<const Round> version_starts, Round final_below);
};

}  // namespace grove
