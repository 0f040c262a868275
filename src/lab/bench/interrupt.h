#pragma once

#include "base/errors.h"

namespace grove::bench {

class Interrupted : public UserError {
 public:
  Interrupted() : UserError("interrupted") {}
};

// From now on Ctrl-C, SIGTERM and SIGHUP only make interrupted() true, so that the run can clean up.
void catch_interrupts();
bool interrupted();

}  // namespace grove::bench
