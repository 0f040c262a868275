#pragma once

#include <optional>

#include "base/units.h"

namespace grove::gateway {

// Measures the share that this process takes of the processors on which it may run.
class ProcessorUse {
 public:
  // The share since the last answer. There is none until enough time has passed to measure it.
  std::optional<double> take(Micros now);

 private:
  std::optional<Micros> measured_at_;
  Micros used_ = 0;
};

}  // namespace grove::gateway
