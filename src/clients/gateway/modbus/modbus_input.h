#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <span>
#include <thread>

#include "clients/gateway/inputs/input_context.h"
#include "clients/gateway/modbus/modbus_host.h"

namespace grove::gateway {

// Polls the sensors that have a register. One thread polls all hosts and another stores the results, so
// that they share syncs and no poll waits for one.
class ModbusInput : modbus::Listener {
 public:
  explicit ModbusInput(InputContext context);
  ~ModbusInput() override;

  // Devices whose sensors are as before go on undisturbed.
  void follow(const Campus& campus, std::span<const SensorId> sensors);
  std::size_t dead_devices() const { return dead_devices_; }  // Thread-safe.

 private:
  using Address = std::pair<std::string, std::uint16_t>;
  using SensorsByHost = std::map<Address, std::vector<modbus::PolledSensor>>;

  struct Result {
    std::string sensor;
    Micros unix_time = 0;
    std::optional<modbus::Value> value;  // Nothing if its device has died.
    Decimal scale;
    std::string scaled_unit;
  };

  // On the polling thread.
  void on_value(const modbus::PolledSensor& sensor, const modbus::Value& value, Micros time) override;
  void on_death(std::span<const modbus::PolledSensor> sensors, const std::string& cause,
                Micros since) override;
  void on_return(const ModbusPoint& device) override;
  void set_hosts(const SensorsByHost& wanted, Micros round);
  void follow_room();
  void put(Result result);
  Micros unix_time_of(Micros time);

  // On the storing thread.
  void store_results(const std::stop_token& stop);
  void store(const std::vector<Result>& results, const std::stop_token& stop);

  InputContext context_;
  std::atomic<std::size_t> dead_devices_ = 0;
  std::atomic<bool> has_room_ = false;  // The intake's last word.

  EventLoop loop_;
  std::map<Address, ModbusHost> hosts_;
  bool is_paused_ = true;
  Micros unix_offset_ = 0;
  std::set<std::string> suspect_sensors_;  // Those whose settings the log has put in doubt.

  std::mutex mutex_;
  std::condition_variable_any results_came_;
  std::vector<Result> results_;

  std::jthread polling_thread_;
  std::jthread storing_thread_;
};

}  // namespace grove::gateway
