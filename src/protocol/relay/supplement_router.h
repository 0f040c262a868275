#pragma once

#include "protocol/mesh/riders.h"
#include "protocol/relay/forwarder.h"

namespace grove {

// Passes supplements up, and their answers down. One with a ride takes the links that its rows take, right
// behind them, and its answer comes back the same way, with the ack. Any other takes the control tree at
// once.
class SupplementRouter {
 public:
  explicit SupplementRouter(Mesh& mesh) : mesh_(mesh) {}

  void pass_up(SupplementRequest request, Micros now);
  void pass_up_from(const MeshLink& child, SupplementRequest request, Micros now);
  // For a reply that is another relay's.
  void pass_down_from(const MeshLink& parent, SupplementReply reply);
  // Call it after the forwarder's poll, so that riders follow their rows in the same write.
  Micros poll(const Forwarder& forwarder, Micros now);
  void on_restart() { riders_.clear(); }

 private:
  Mesh& mesh_;
  Riders riders_;
};

}  // namespace grove
