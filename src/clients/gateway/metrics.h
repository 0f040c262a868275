#pragma once

#include <cstdint>
#include <string>

#include "clients/gateway/intake.h"

namespace grove::gateway {

struct GatewayHealth {
  Intake::Status intake;
  bool attached = false;
  bool broker_connected = false;
  std::uint64_t redelivered = 0;
  std::uint64_t unpublished_verdicts = 0;
};

// In Prometheus's text format.
std::string format_metrics(const std::string& segment, const GatewayHealth& health);

}  // namespace grove::gateway
