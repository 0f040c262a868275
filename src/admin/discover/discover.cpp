#include "admin/discover/discover.h"

#include <fmt/format.h>

#include "clients/devices/bacnet_port/port.h"

namespace grove {
namespace {

using namespace bacnet;

constexpr Micros progress_period = second;

std::string progress_of(const Discovery& discovery) {
  std::size_t points = 0;
  for (const auto& [address, device] : discovery.devices()) points += device.objects.size();
  return fmt::format("devices found: {}, listed: {}, points: {}", discovery.devices().size(),
                     discovery.listed_devices(), points);
}

void warn_of_shared_numbers(std::span<const FoundDevice> devices, const Warn& say) {
  for (; devices.size() > 1; devices = devices.subspan(1)) {
    if (devices[0].instance != devices[1].instance || devices[0].instance == ObjectId::any_instance) continue;
    say(fmt::format("both {} and {} have the number {}. If they are one device, remove the rows of one",
                    describe(devices[0].address), describe(devices[1].address), devices[0].instance));
  }
}

}  // namespace

std::vector<FoundDevice> discover(const DiscoverOptions& options, const Warn& say) {
  EventLoop loop;
  Port port(loop, options.local);
  port.open();
  std::optional<Discovery> discovery;
  port.with_client([&](Client& client) { discovery.emplace(client, options.audiences, options.range, say); });
  while (!discovery->is_done()) {
    const Micros next_line = EventLoop::now() + progress_period;
    while (!discovery->is_done() && EventLoop::now() < next_line) loop.run_once(next_line);
    say(progress_of(*discovery));
  }
  std::vector<FoundDevice> devices;
  for (const auto& [address, device] : discovery->devices()) devices.push_back(device);
  std::ranges::sort(devices, {},
                    [](const FoundDevice& device) { return std::tie(device.instance, device.address); });
  warn_of_shared_numbers(devices, say);
  return devices;
}

}  // namespace grove
