#pragma once

#include "clients/devices/bacnet/broadcaster.h"
#include "clients/devices/bacnet/device.h"

namespace grove::bacnet {

// Reads a gateway's BACnet sensors for as long as it lives. A new one knows nothing, and so subscribes
// afresh.
class Poller : Client::Listener {
 public:
  // Keeps the references.
  Poller(Client& client, std::vector<Audience> audiences, bacnet::Listener& listener);
  ~Poller() override { client_.set_listener(nullptr); }

  // Devices whose sensors are as before go on undisturbed.
  void set_sensors(const std::vector<PolledSensor>& sensors, Micros round);
  std::size_t dead_devices() const;
  // The earliest of its devices'.
  Micros unsure_from() const;

 private:
  void on_i_am(const Address& source, std::uint32_t instance) override;
  void on_notification(const Address& source, ObjectId object) override;
  void on_link_result(IpAddress source, std::uint16_t code) override;

  void seek_next();

  Client& client_;
  bacnet::Listener& listener_;
  Broadcaster broadcaster_;
  std::map<DeviceKey, Device> devices_;
  DeviceKey last_sought_;
  Agenda::Alarm search_;
};

}  // namespace grove::bacnet
