#include "clients/devices/bacnet/poller.h"

namespace grove::bacnet {
namespace {

// Devices start one after the other within this time, so that their answers do not all come at once.
constexpr Micros start_spread = second;
// A Who-Is crosses every trunk of the site.
constexpr Micros who_is_gap = 100 * millisecond;
constexpr Micros search_pause = 10 * second;

}  // namespace

Poller::Poller(Client& client, std::vector<Audience> audiences, bacnet::Listener& listener)
    : client_(client),
      listener_(listener),
      broadcaster_(client, std::move(audiences),
                   [&listener](const std::string& text) { listener.on_warning(text); }),
      search_(client.agenda(), [this] { seek_next(); }) {
  client_.set_listener(this);
}

void Poller::set_sensors(const std::vector<PolledSensor>& sensors, Micros round) {
  std::map<DeviceKey, std::vector<PolledSensor>> wanted;
  for (const PolledSensor& sensor : sensors) wanted[sensor.point.device].push_back(sensor);
  std::erase_if(devices_, [&](const auto& device) { return !wanted.contains(device.first); });
  Micros start = client_.now();
  for (auto& [key, own] : wanted) {
    std::ranges::sort(own, {},
                      [](const PolledSensor& sensor) { return std::tie(sensor.point.object, sensor.name); });
    const auto known = devices_.find(key);
    const bool is_edited = known != devices_.end() && known->second.sensors() != own;
    if (is_edited) devices_.erase(known);
    devices_.try_emplace(key, client_, std::move(own), round, is_edited ? client_.now() : start, listener_);
    start += start_spread / std::ssize(wanted);
  }
  search_.set(client_.now() + who_is_gap);
}

Micros Poller::unsure_from() const {
  Micros first = never;
  for (const auto& [key, device] : devices_) first = std::min(first, device.unsure_from());
  return first;
}

std::size_t Poller::dead_devices() const {
  return std::ranges::count_if(devices_, [](const auto& device) { return device.second.is_dead(); });
}

void Poller::seek_next() {
  const auto next = std::find_if(devices_.upper_bound(last_sought_), devices_.end(),
                                 [](const auto& device) { return device.second.is_sought(); });
  if (next == devices_.end()) {
    last_sought_ = {};
    return search_.set(client_.now() + search_pause);
  }
  last_sought_ = next->first;
  next->second.on_sought();
  broadcaster_.ask_who_is({*last_sought_.instance, *last_sought_.instance});
  search_.set(client_.now() + who_is_gap);
}

void Poller::on_i_am(const Address& source, std::uint32_t instance) {
  for (auto& [key, device] : devices_) device.on_i_am(source, instance);
}

void Poller::on_notification(const Address& source, ObjectId object) {
  for (auto& [key, device] : devices_) device.on_notification(source, object);
}

void Poller::on_link_result(IpAddress source, std::uint16_t code) {
  broadcaster_.on_link_result(source, code);
}

}  // namespace grove::bacnet
