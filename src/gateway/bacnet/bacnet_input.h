#pragma once

#include <span>

#include "clients/devices/bacnet/poller.h"
#include "clients/devices/bacnet_port/port.h"
#include "gateway/inputs/poll_threads.h"

namespace grove::gateway {

struct BacnetSettings {
  bacnet::IpAddress local;
  std::optional<bacnet::IpAddress> bbmd;
};

// Reads the sensors that have a BACnet object. It has its port only while the gateway serves, so a standby is
// silent, and may be on the same machine.
class BacnetInput : bacnet::Listener {
 public:
  // Throws UserError if this machine lacks the address.
  BacnetInput(const BacnetSettings& settings, InputContext context);

  // Devices whose sensors are as before go on undisturbed.
  void follow(const Campus& campus, std::span<const SensorId> sensors);
  std::size_t dead_devices() const { return dead_devices_; }  // Thread-safe.

 private:
  // On the loop.
  void on_value(const bacnet::PolledSensor& sensor, bacnet::Value value, Micros time) override;
  void on_death(std::span<const bacnet::PolledSensor> sensors, const std::string& cause,
                Micros since) override;
  void on_return(const bacnet::DeviceKey& device) override;
  void on_warning(const std::string& text) override;
  void start();
  void stop();
  void hand_sensors_to_poller();

  const BacnetSettings settings_;
  std::atomic<std::size_t> dead_devices_ = 0;
  std::vector<bacnet::PolledSensor> sensors_;
  Micros round_ = second;
  bool lacks_port_ = false;

  EventLoop loop_;
  bacnet::Port port_;
  std::optional<bacnet::Poller> poller_;
  Timer start_timer_;
  PollThreads threads_;
};

}  // namespace grove::gateway
