#pragma once

#include <thread>

#include "gateway/inputs/intake.h"
#include "io/deploy/deployment.h"

namespace grove::gateway {

// Puts the host's question to the collector's API while no relay brings an answer. So a site can change its
// roster, or hear of its retirement, with its relay's machine down.
class ApiAsker {
 public:
  // Keeps the intake.
  ApiAsker(Deployment deployment, Intake& intake, std::function<void(std::exception_ptr)> on_failure);

 private:
  class KeptClient;

  void ask(KeptClient& client);

  const Deployment deployment_;
  Intake& intake_;
  const std::function<void(std::exception_ptr)> on_failure_;
  std::jthread thread_;
};

}  // namespace grove::gateway
