#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/campus/campus.h"

namespace grove {

// Where a sensor's value is in a Modbus TCP device, as its tags say. See docs/modbus.md.
struct ModbusPoint {
  enum class Table : std::uint8_t { coil, discrete, input, holding };
  enum class Kind : std::uint8_t { unsigned_integer, signed_integer, floating, bit };
  // The most registers that Modbus lets one request ask for.
  static constexpr std::uint8_t most_words = 125;

  struct Register {
    Table table = Table::holding;
    std::uint16_t address = 0;  // From 0, as on the wire.

    auto operator<=>(const Register&) const = default;
  };

  std::string host;
  std::uint16_t port = 502;
  std::uint8_t unit_id = 1;
  Register start;
  Kind kind = Kind::bit;
  std::uint8_t words = 1;
  std::uint8_t bit = 0;
  bool swaps_words = false;
  bool swaps_bytes = false;
  Decimal scale{1, 0};
  std::string scaled_unit;              // Empty for the metric's.
  std::optional<Register> factor;       // Holds a power of ten by which the value is multiplied.
  std::vector<std::uint64_t> no_value;  // Patterns of bits, with the highest byte first.
  Micros period = second;
  std::optional<Micros> timeout;
  Micros pause = 0;  // Between connecting and the first request.
  std::uint8_t max_words = most_words;

  bool is_in_register() const { return start.table >= Table::input; }
  std::uint64_t all_bits() const { return UINT64_MAX >> (64 - 16 * words); }
  std::uint64_t sign_bit() const { return all_bits() / 2 + 1; }

  bool operator==(const ModbusPoint&) const = default;
};

// Nothing if the sensor is not polled. Its own tags win over its segment's. Throws UserError naming the tag.
std::optional<ModbusPoint> modbus_point_of(const Tags& own, const Tags& of_segment = {});

}  // namespace grove
