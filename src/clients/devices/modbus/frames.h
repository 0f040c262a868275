#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "model/campus/modbus_point.h"

// The bytes of Modbus TCP's four requests that read, and of their answers.
namespace grove::modbus {

// A coil or a discrete input takes a word here.
using Words = std::vector<std::uint16_t>;

struct Request {
  std::uint8_t unit_id = 0;
  ModbusPoint::Register start;
  std::uint16_t count = 0;

  bool operator==(const Request&) const = default;
};

Bytes encode(const Request& request, std::uint16_t transaction);

struct Frame {
  std::uint16_t transaction = 0;
  std::uint8_t unit_id = 0;
  Bytes body;  // From the function code on.

  // Each gives nothing unless the body has the very function and size that the request calls for.
  std::optional<Words> words_for(const Request& request) const;
  std::optional<std::uint8_t> exception_for(const Request& request) const;
};

// False if no frame begins with these bytes.
bool may_begin_frame(ByteView bytes);
// Removes the first frame, if it is whole. Requires may_begin_frame().
std::optional<Frame> take_frame(Bytes& bytes);

std::string describe_exception(std::uint8_t code);

}  // namespace grove::modbus
