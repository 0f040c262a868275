#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/campus/modbus_point.h"

namespace grove::modbus {

// The most that one request may ask for.
inline constexpr std::size_t max_block_words = 125;

struct PolledSensor {
  std::string name;
  ModbusPoint point;

  bool operator==(const PolledSensor&) const = default;
};

// What one request reads. Its sensors share a device, a table and a period, and are in order of address.
struct Block {
  std::span<const PolledSensor> sensors;

  const ModbusPoint& first() const { return sensors.front().point; }
  std::size_t words() const;
  // The sensor's value before its scale, from the answer. A coil takes a word there. A float is written as
  // the shortest decimal that stands for it.
  std::string value_of(const PolledSensor& sensor, std::span<const std::uint16_t> answer) const;
};

// Sorts the sensors of one host, and views them. Only neighbours are joined, since many devices refuse a
// request that covers a register they lack.
std::vector<Block> plan_blocks(std::span<PolledSensor> sensors);

}  // namespace grove::modbus
