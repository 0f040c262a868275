#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "clients/devices/modbus/blocks.h"
#include "grove/verdict.h"

namespace grove::modbus {

struct Value {
  // The number before modbus_scale, or why it is refused. A float is the shortest decimal that stands for it.
  std::string text;
  std::optional<Verdict> refusal;

  bool operator==(const Value&) const = default;
};

// One for each sensor, from the answers to the block's requests().
std::vector<Value> values_of(const Block& block, std::span<const Words> answers);

// Takes a metric's error codes for raw ones too, if they lie at an end of the register's range, as 65535
// does. Others are left alone: a code of 85 is not a raw 85 that stands for 8.5.
void adopt_error_codes(std::span<const Decimal> codes, ModbusPoint& point);

}  // namespace grove::modbus
