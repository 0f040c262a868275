#pragma once

#include "io/net/descriptor.h"

namespace grove::lab {

// Lets processes that are forked after its making wait for each other. Relays that all listen before any
// dials are never refused, so their links are up by the leader's first survey.
class StartingLine {
 public:
  StartingLine();

  // Returns once every such process has called it or ended, or after a few seconds. Call it once.
  void wait();

 private:
  Descriptor read_end_;
  Descriptor write_end_;
};

}  // namespace grove::lab
