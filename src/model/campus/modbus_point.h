#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "model/campus/campus.h"

namespace grove {

// Where a sensor's value is in a Modbus TCP device, as its tags say. See docs/modbus.md.
struct ModbusPoint {
  enum class Table : std::uint8_t { coil, discrete, input, holding };
  enum class Kind : std::uint8_t { unsigned_integer, signed_integer, floating, bit };

  std::string host;
  std::uint16_t port = 502;
  std::uint8_t unit_id = 1;
  Table table = Table::holding;
  std::uint16_t address = 0;  // From 0, as on the wire.
  Kind kind = Kind::bit;
  std::uint8_t words = 1;
  std::uint8_t bit = 0;
  bool swaps_words = false;
  bool swaps_bytes = false;
  Decimal scale{1, 0};
  std::string scaled_unit;  // Empty for the metric's.
  Micros period = second;

  bool operator==(const ModbusPoint&) const = default;
};

// Nothing if the sensor is not polled. Its own tags win over its segment's. Throws UserError naming the tag.
std::optional<ModbusPoint> modbus_point_of(const Tags& own, const Tags& of_segment = {});

}  // namespace grove
