#pragma once

#include <span>
#include <string>
#include <vector>

#include "clients/devices/modbus/frames.h"

namespace grove::modbus {

struct PolledSensor {
  std::string name;
  ModbusPoint point;
  // Whether its scale factor has a request of its own. plan_blocks() sets it.
  bool reads_factor_apart = false;

  bool operator==(const PolledSensor&) const = default;
};

// What one poll reads. Its sensors share a device, a table and a period, and are in order of address.
struct Block {
  std::span<PolledSensor> sensors;

  Micros period() const { return sensors.front().point.period; }
  // Reads the values, and the scale factors that are near them.
  Request request() const;
  // That one. A scale factor that is apart is read before it and after it, since it may change meanwhile.
  std::vector<Request> requests() const;
};

// Reads the sensor's value and nothing else.
Request request_for(const ModbusPoint& point);

// Whether one request can read all of these, which are in the order that plan_blocks() gave them. Only
// neighbours are joined, since many devices refuse a request that covers a register they lack.
bool fit_one_block(std::span<const PolledSensor> sensors, std::size_t max_words);

// Sorts the sensors of one device, and views them.
std::vector<Block> plan_blocks(std::span<PolledSensor> sensors, std::size_t max_words);

}  // namespace grove::modbus
