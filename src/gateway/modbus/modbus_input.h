#pragma once

#include <map>
#include <set>
#include <span>

#include "gateway/inputs/poll_threads.h"
#include "gateway/modbus/modbus_host.h"

namespace grove::gateway {

// Polls the sensors that have a register.
class ModbusInput : modbus::Listener {
 public:
  explicit ModbusInput(InputContext context);

  // Devices whose sensors are as before go on undisturbed.
  void follow(const Campus& campus, std::span<const SensorId> sensors);
  std::size_t dead_devices() const { return dead_devices_; }  // Thread-safe.

 private:
  using Address = std::pair<std::string, std::uint16_t>;
  using SensorsByHost = std::map<Address, std::vector<modbus::PolledSensor>>;

  // On the polling thread.
  void on_value(const modbus::PolledSensor& sensor, const modbus::Value& value, Micros time) override;
  void on_death(std::span<const modbus::PolledSensor> sensors, const std::string& cause,
                Micros since) override;
  void on_return(const ModbusPoint& device) override;
  Micros unsure_from() const;
  void set_hosts(const SensorsByHost& wanted, Micros round);

  std::atomic<std::size_t> dead_devices_ = 0;
  EventLoop loop_;
  std::map<Address, ModbusHost> hosts_;
  std::set<std::string> suspect_sensors_;  // Those whose settings the log has put in doubt.
  PollThreads threads_;
};

}  // namespace grove::gateway
