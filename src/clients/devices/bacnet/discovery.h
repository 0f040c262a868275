#pragma once

#include "clients/devices/bacnet/broadcaster.h"
#include "clients/devices/bacnet/inventory.h"

namespace grove::bacnet {

// Finds devices by Who-Is, and lists their objects.
class Discovery : Client::Listener {
 public:
  static constexpr std::size_t max_devices = 20'000;

  // Keeps the reference.
  Discovery(Client& client, const std::vector<Audience>& audiences, InstanceRange range, const Warn& warn);
  ~Discovery() override { client_.set_listener(nullptr); }

  bool is_done() const { return alarm_.due() == never && inventories_.empty(); }
  const std::map<Address, FoundDevice>& devices() const { return devices_; }
  std::size_t listed_devices() const { return devices_.size() - waiting_.size() - inventories_.size(); }

 private:
  void on_i_am(const Address& source, std::uint32_t instance) override;
  void on_notification(const Address&, ObjectId) override {}
  void on_link_result(IpAddress source, std::uint16_t code) override {
    broadcaster_.on_link_result(source, code);
  }

  void call();
  void add_silent_hosts();
  void add(const Address& address, std::uint32_t instance);
  void begin_inventories();

  Client& client_;
  const std::vector<Audience> audiences_;
  const InstanceRange range_;
  Broadcaster broadcaster_;
  int calls_ = 0;
  std::map<Address, FoundDevice> devices_;
  std::deque<Address> waiting_;
  std::map<Address, Inventory> inventories_;
  Agenda::Alarm alarm_;
};

}  // namespace grove::bacnet
