#pragma once

#include <list>
#include <span>

#include "clients/gateway/inputs/input_context.h"
#include "clients/gateway/modbus/modbus_host.h"

namespace grove::gateway {

// Polls the sensors that have a register. The pollers' results share syncs, and no poller waits for one.
class ModbusInput {
 public:
  explicit ModbusInput(InputContext context);
  ~ModbusInput();

  // Hosts whose sensors are as before go on undisturbed.
  void follow(const Campus& campus, std::span<const SensorId> sensors);
  std::size_t dead_devices() const;  // Thread-safe.

 private:
  void start_host(std::vector<modbus::PolledSensor> sensors);
  void store_results(const std::stop_token& stop);
  void store(const std::vector<PollResult>& results);

  InputContext context_;
  mutable std::mutex mutex_;
  std::condition_variable_any results_came_;
  std::vector<PollResult> results_;
  std::exception_ptr failure_;
  std::atomic<bool> has_room_ = false;
  std::list<ModbusHost> hosts_;
  std::list<ModbusHost> stopping_;
  std::jthread thread_;
};

}  // namespace grove::gateway
