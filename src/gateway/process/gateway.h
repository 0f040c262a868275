#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "gateway/admission/admission.h"
#include "gateway/bacnet/bacnet_input.h"
#include "gateway/host/sensor_choice.h"
#include "gateway/inputs/http_input.h"
#include "gateway/mqtt/mqtt_input.h"

namespace grove::gateway {

struct GatewaySettings {
  std::filesystem::path deployment;
  std::string name;
  SensorChoice choice;
  std::string copy_address;  // Where it listens for its other hosts. By default, on any free port.
  bool is_reserve = false;
  bool lacks_some_inputs = false;
  std::filesystem::path aliases_file;
  Mappings mappings;
  std::filesystem::path spool_folder;
  bool spool_was_moved = false;
  IntakeSettings intake;
  std::optional<HttpSettings> http;
  std::vector<MqttSettings> brokers;
  bool polls_modbus = false;
  std::optional<BacnetSettings> bacnet;

  bool has_input() const {
    return (http && http->takes_writes) || !brokers.empty() || polls_modbus || bacnet;
  }
};

// Runs until SIGTERM or SIGINT, which keep its leases for a restart, or until it has handed them over after
// SIGUSR1. Throws UserError.
void run_gateway(const GatewaySettings& settings);

}  // namespace grove::gateway
