#pragma once

#include <map>
#include <vector>

#include "clients/devices/modbus/device.h"

namespace grove::modbus {

// Polls the devices at one host and port, which take turns on one line. It does no I/O, and its times are
// those of one monotonic clock. After any call, on_time() is due at deadline().
class Poller {
 public:
  // Keeps the references. It starts paused.
  Poller(Wire& wire, Listener& listener, Micros round) : line_(wire), listener_(listener), round_(round) {}

  // Devices whose sensors are as before go on undisturbed.
  void set_sensors(const std::vector<PolledSensor>& sensors, Micros now);
  void set_paused(bool is_paused, Micros now);

  void on_connected(Micros now);
  void on_bytes(ByteView bytes, Micros now);
  void on_closed(const std::string& cause, Micros now);
  void on_time(Micros now);

  Micros deadline() const { return deadline_; }
  std::size_t dead_devices() const;
  // The earliest of its devices'.
  Micros unsure_from() const;

 private:
  struct Choice {
    Micros at = never;
    Device* device = nullptr;
    Device::Errand errand = Device::Errand::poll;
  };

  struct Retry {
    std::uint8_t unit_id = 0;
    Micros sent = 0;
  };

  void deliver(const Outcome& outcome, Micros now);
  Choice first_for(Device::Errand errand);
  Choice choose(Micros now);

  Line line_;
  Listener& listener_;
  const Micros round_;
  std::map<std::uint8_t, Device> devices_;
  bool is_paused_ = true;
  std::optional<Retry> retry_;  // The one that is under way.
  Micros next_retry_ = 0;       // Before this, a retry may delay no poll.
  Micros deadline_ = never;
};

}  // namespace grove::modbus
