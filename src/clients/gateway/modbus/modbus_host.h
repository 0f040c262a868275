#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

#include "clients/gateway/modbus/modbus_link.h"

namespace grove::gateway {

// What a poll learnt of one sensor.
struct PollResult {
  enum class Kind : std::uint8_t { value, refused, dead };

  Kind kind = Kind::value;
  modbus::PolledSensor sensor;
  std::string text;  // The value before its scale, or why it was refused.
  Micros unix_time = 0;
};

// Polls the devices at one host and port, each on a thread of its own.
class ModbusHost {
 public:
  // Called on threads that cannot use the process's files and sockets, other than the standard ones.
  struct Listener {
    std::function<bool()> wants_polls;
    std::function<void(std::vector<PollResult>)> on_results;
    std::function<void(std::exception_ptr)> on_failure;
  };

  ModbusHost(std::vector<modbus::PolledSensor> sensors, Listener listener);

  const std::vector<modbus::PolledSensor>& sensors() const { return sensors_; }
  std::size_t dead_devices() const { return dead_devices_; }
  // A request that is under way must end first, which the destructor waits for.
  void request_stop() { thread_.request_stop(); }
  bool has_stopped() const { return has_stopped_; }

 private:
  class Device;

  void poll_devices(const std::stop_token& stop);
  void guard(const std::function<void()>& work) const;

  const std::vector<modbus::PolledSensor> sensors_;
  const Listener listener_;
  std::atomic<std::size_t> dead_devices_ = 0;
  std::atomic<bool> has_stopped_ = false;
  std::jthread thread_;
};

}  // namespace grove::gateway
