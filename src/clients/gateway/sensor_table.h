#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "model/campus/campus.h"
#include "model/campus/value_parser.h"

namespace grove::gateway {

// A sensor's place in the gateway's list.
using Slot = std::uint32_t;

struct GatewaySensor {
  std::string name;
  std::string metric;
  std::string scale;  // Differs whenever the same steps would mean another value.

  bool operator==(const GatewaySensor&) const = default;
};

// A gateway's sensors, by the names that devices use.
class SensorTable {
 public:
  // `aliases` gives the sensor for each other name. Those of sensors that are not listed are left out.
  SensorTable(const Campus& campus, std::span<const SensorId> sensors,
              const std::map<std::string, std::string>& aliases = {});

  const std::vector<GatewaySensor>& sensors() const { return sensors_; }

  // The sensor DEVICE, if the field is `value` or that sensor's metric, and otherwise DEVICE.FIELD.
  std::optional<Slot> find(std::string_view device, std::string_view field) const;
  ParsedValue parse(Slot sensor, std::string_view text) const { return parsers_[sensor].parse(text); }

  static std::string full_name(std::string_view device, std::string_view field);

 private:
  struct TextHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  std::vector<GatewaySensor> sensors_;
  std::vector<ValueParser> parsers_;
  std::unordered_map<std::string, Slot, TextHash, std::equal_to<>> by_name_;
};

}  // namespace grove::gateway
