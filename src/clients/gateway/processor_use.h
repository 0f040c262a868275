#pragma once

#include "base/units.h"

namespace grove::gateway {

// Whether this process has lately used all the processors that it may run on.
class ProcessorUse {
 public:
  bool is_full(Micros now);

 private:
  Micros measured_at_ = 0;
  Micros used_ = 0;
  bool is_full_ = false;
};

}  // namespace grove::gateway
