#include "clients/devices/bacnet/discovery.h"

#include <fmt/format.h>

namespace grove::bacnet {
namespace {

// All devices answer at once, so routers drop some answers.
constexpr int call_count = 3;
constexpr Micros call_pause = 1500 * millisecond;
constexpr std::size_t devices_together = 128;

}  // namespace

Discovery::Discovery(Client& client, const std::vector<Audience>& audiences, InstanceRange range,
                     const Warn& warn)
    : client_(client),
      audiences_(audiences),
      range_(range),
      broadcaster_(client, audiences, warn),
      alarm_(client.agenda(), [this] { calls_ < call_count ? call() : add_silent_hosts(); }) {
  client_.set_listener(this);
  call();
}

void Discovery::call() {
  ++calls_;
  broadcaster_.ask_who_is(range_);
  alarm_.set(client_.now() + call_pause);
}

// Many devices answer a Who-Is only with a broadcast, which does not leave their subnet.
void Discovery::add_silent_hosts() {
  for (const auto& [reach, ip] : audiences_) {
    const auto ip_of = [](const auto& device) { return device.first.ip; };
    if (reach == Reach::host && std::ranges::count(devices_, ip, ip_of) == 0)
      add({ip}, ObjectId::any_instance);
  }
}

void Discovery::on_i_am(const Address& source, std::uint32_t instance) {
  if (instance < range_.lowest || instance > range_.highest) return;
  // A slow trunk takes longer than a pause to pass on all its answers.
  const std::size_t before = devices_.size();
  add(source, instance);
  if (devices_.size() > before) alarm_.set(client_.now() + call_pause);
}

void Discovery::add(const Address& address, std::uint32_t instance) {
  if (!devices_.try_emplace(address, FoundDevice{address, instance}).second) return;
  if (devices_.size() > max_devices)
    throw UserError(
        fmt::format("more than {} devices answer: ask for a range of them at a time", max_devices));
  waiting_.push_back(address);
  begin_inventories();
}

void Discovery::begin_inventories() {
  for (; !waiting_.empty() && inventories_.size() < devices_together; waiting_.pop_front()) {
    const Address& address = waiting_.front();
    inventories_.try_emplace(address, client_, devices_.at(address), range_, [this, address] {
      inventories_.erase(address);
      begin_inventories();
    });
  }
}

}  // namespace grove::bacnet
