#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <stop_token>
#include <vector>

#include "clients/devices/modbus/blocks.h"

namespace grove::gateway {

class ModbusError : public std::runtime_error {
 public:
  enum class Kind : std::uint8_t {
    unreachable,
    timed_out,
    refused,  // The device is alive, and answered with an exception.
  };

  ModbusError(Kind of_kind, const std::string& cause) : std::runtime_error(cause), kind(of_kind) {}

  Kind kind;
};

// The way to the devices at one host and port. They take turns on one connection, since a serial gateway
// allows only a few. One that is slow to answer is left with it, and the next opens another. Thread-safe.
class ModbusLink {
 public:
  static constexpr std::chrono::seconds timeout{2};
  static constexpr std::chrono::milliseconds turn{300};

  ModbusLink();
  ~ModbusLink();

  // These throw ModbusError, and return no words if a stop is requested before their turn.
  std::vector<std::uint16_t> read(const modbus::Block& block, const std::stop_token& stop);
  // For a dead device. It takes turns only with the other dead ones.
  std::vector<std::uint16_t> probe(const modbus::Block& block, const std::stop_token& stop);

 private:
  class Connection;
  using Clock = std::chrono::steady_clock;

  std::vector<std::uint16_t> exchange(const modbus::Block& block);

  std::mutex probe_mutex_;
  std::mutex mutex_;
  std::condition_variable_any turn_ended_;
  std::uint64_t next_ticket_ = 0;
  std::uint64_t serving_ = 0;
  Clock::time_point turn_ends_ = Clock::time_point::max();
  std::unique_ptr<Connection> idle_;
};

}  // namespace grove::gateway
