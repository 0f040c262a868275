#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "clients/gateway/bacnet/bacnet_input.h"
#include "clients/gateway/inputs/http_input.h"
#include "clients/gateway/leases/admission.h"
#include "clients/gateway/mqtt/mqtt_input.h"
#include "clients/gateway/sensor_choice.h"

namespace grove::gateway {

struct GatewaySettings {
  std::filesystem::path deployment;
  SensorChoice choice;
  std::filesystem::path aliases_file;
  Mappings mappings;
  std::filesystem::path spool_folder;
  bool spool_was_moved = false;
  IntakeSettings intake;
  std::optional<HttpSettings> http;
  std::vector<MqttSettings> brokers;
  bool polls_modbus = false;
  std::optional<BacnetSettings> bacnet;
};

// Runs until SIGTERM or SIGINT, which keep its leases for a restart, or until it has handed them over after
// SIGUSR1. Throws UserError.
void run_gateway(const GatewaySettings& settings);

}  // namespace grove::gateway
