#pragma once

#include <cstdint>
#include <string>

#include "gateway/host/host.h"

namespace grove::gateway {

struct InputHealth {
  bool broker_connected = false;
  std::uint64_t redelivered = 0;
  std::uint64_t unpublished_verdicts = 0;
  std::uint64_t dead_modbus_devices = 0;
  std::uint64_t dead_bacnet_devices = 0;
};

// In Prometheus's text format. What is not counted by segment has `name` for that label.
std::string format_metrics(const std::string& name, Host& host, const InputHealth& inputs, TimeSpent syncs,
                           Instant now);

// One line on the verdicts since `before` and on what waits, or nothing if there is nothing to tell.
std::string format_summary(const Admission& admission, const VerdictCounts& before);

}  // namespace grove::gateway
