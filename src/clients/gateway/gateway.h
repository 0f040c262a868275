#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "clients/gateway/http_input.h"
#include "clients/gateway/intake.h"
#include "clients/gateway/mqtt_input.h"

namespace grove::gateway {

struct GatewaySettings {
  std::filesystem::path deployment;
  std::string segment;
  std::vector<std::string> sensor_patterns;  // Shell patterns. With none, the whole segment.
  std::filesystem::path aliases_file;
  Mappings mappings;
  std::optional<Micros> lateness;  // Replaces intake.lateness, which is otherwise cut to suit the grace.
  IntakeSettings intake;
  std::optional<HttpSettings> http;
  std::optional<MqttSettings> mqtt;
};

// Runs until `stop` is set, or until the collector ends this source, and then returns why. It says no
// goodbye, so the collector waits out its grace for a restart. Throws UserError.
std::optional<Verdict> run_gateway(GatewaySettings settings, const std::atomic<bool>& stop);

}  // namespace grove::gateway
