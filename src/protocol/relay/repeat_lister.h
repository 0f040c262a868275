#pragma once

#include <unordered_map>

#include "protocol/relay/edge_adder.h"

namespace grove {

// Names the provisional repeats in one source's supplements, for the ledger. A value is given only when it
// changes, so a repeat costs the links next to nothing.
class RepeatLister {
 public:
  // The adder must have accepted the readings.
  void list(const LateReadings& late, const EdgeAdder& adder, Supplement& supplement);
  // The log did not take the last supplement.
  void forget_values() { last_steps_.clear(); }

 private:
  std::unordered_map<SensorId, std::uint64_t> last_steps_;
};

}  // namespace grove
