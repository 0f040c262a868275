#include "lab/cluster/kernel_links.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "io/process/tool.h"
#include "lab/cluster/route_socket.h"
#include "lab/cluster/uplink.h"

namespace grove::lab {
namespace {

constexpr std::array sides{Side::dial, Side::listen};

constexpr double full_packet_bytes = 1514;  // At MTU 1500, with the Ethernet header that the bucket counts.
constexpr double burst_packets = 2;
constexpr double burst_seconds = 0.005;
constexpr double queue_packets = 30;
constexpr double queue_seconds = 0.1;
constexpr double max_queue_bytes = 1e9;
// The kernel's neighbour table is shared by all namespaces and holds 1,024 entries that it has learnt.
// Permanent ones do not count, so every end has this address and is told of its peer.
constexpr const char* hardware_address = "02:00:00:00:00:01";
// Drops are routing rules of the receiving side, where the sender cannot see them. They must come before
// the rule that delivers local packets.
constexpr unsigned drop_priority = 10;
constexpr unsigned local_priority = 20;

// Commands for `ip -batch`, by Side.
using Batches = std::array<std::string, 2>;

std::size_t index(Side side) { return static_cast<std::size_t>(side); }

void run_batches(const LabNames& names, const Batches& batches) {
  std::vector<ToolCall> calls;
  for (const Side side : sides) {
    if (batches[index(side)].empty()) continue;
    calls.push_back({{"ip", "-netns", names.network_namespace(side), "-batch", "-"}, batches[index(side)]});
  }
  run_tools(calls);
}

// The bucket counts a large offloaded packet as the full packets that it stands for, and cuts it up if it
// is larger than the burst, so offloading stays on.
RouteSocket::Bucket bucket_for(double mbps) {
  const double rate = std::max(mbps * 1e6 / 8, 1.0);
  const auto bytes = [&](double packets, double seconds) {
    return static_cast<std::uint32_t>(
        std::clamp(seconds * rate, packets * full_packet_bytes, max_queue_bytes));
  };
  return {static_cast<std::uint64_t>(rate), bytes(burst_packets, burst_seconds),
          bytes(queue_packets, queue_seconds)};
}

void change_devices(const LabNames& names, const KernelState& from, const KernelState& to) {
  std::string pairs;
  Batches settings;
  for (const auto& [name, device] : from.devices) {
    if (!to.devices.contains(name)) pairs += fmt::format("link delete {}\n", name);
  }
  for (const auto& [name, device] : to.devices) {
    const auto before = from.devices.find(name);
    if (before != from.devices.end() && before->second.addresses == device.addresses) continue;
    const std::string end =
        fmt::format("name {} address {} mtu 1500 numtxqueues 1 numrxqueues 1", name, hardware_address);
    if (before == from.devices.end()) {
      pairs += fmt::format("link add {0} type veth peer {0} netns {1}\n", end,
                           names.network_namespace(Side::listen));
    }
    for (const Side side : sides) {
      settings[index(side)] += fmt::format(
          "address replace {1}/31 dev {0}\nlink set {0} up\n"
          "neighbour replace {2} lladdr {3} dev {0} nud permanent\n",
          name, device.addresses[index(side)], device.addresses[1 - index(side)], hardware_address);
    }
  }
  run_batches(names, {pairs, ""});
  run_batches(names, settings);
}

}  // namespace

std::uint32_t burst_bytes(double mbps) { return bucket_for(mbps).burst_bytes; }

bool namespaces_exist(const LabNames& names) {
  return std::filesystem::exists(names.namespace_file(Side::listen));
}

void create_namespaces(const LabNames& names) {
  if (::geteuid() != 0) throw UserError("--links kernel needs root, to make network namespaces");
  for (const Side side : sides) {
    const std::string name = names.network_namespace(side);
    run_tools({{{"ip", "netns", "add", name}}});
    // Without IPv6 the wires carry nothing but what the nodes send.
    run_tools({{{"ip", "netns", "exec", name, "sysctl", "--quiet", "--ignore", "net.ipv4.ip_forward=1",
                 "net.ipv6.conf.default.disable_ipv6=1"}}});
  }
  const std::string rules =
      fmt::format("rule add priority {} table local\nrule del priority 0\n", local_priority);
  run_batches(names, {rules, rules});
}

void remove_kernel_links(const LabNames& names) {
  remove_uplink(names);
  for (const Side side : sides) {
    if (!std::filesystem::exists(names.namespace_file(side))) continue;
    run_tools({{{"ip", "netns", "delete", names.network_namespace(side)}}});
  }
}

void change_kernel_state(const LabNames& names, const KernelState& from, const KernelState& to) {
  change_devices(names, from, to);
  std::array sockets{RouteSocket(names.namespace_file(Side::dial)),
                     RouteSocket(names.namespace_file(Side::listen))};
  for (const auto& [name, device] : to.devices) {
    const auto before = from.devices.find(name);
    if (device.mbps == 0 || (before != from.devices.end() && before->second == device)) continue;
    for (RouteSocket& socket : sockets) socket.set_bucket(name, bucket_for(device.mbps));
  }
  const auto set_drops = [&](const KernelState& these, const KernelState& except, bool in_force) {
    for (const KernelState::Drop& drop : these.drops) {
      if (except.drops.contains(drop)) continue;
      const auto& [side, device, port] = drop;
      sockets[index(side)].set_drop({device, side == Side::listen, port, drop_priority}, in_force);
    }
  };
  set_drops(to, from, true);
  set_drops(from, to, false);
}

void repair_kernel_state(const LabNames& names, const KernelState& from, const KernelState& to) {
  // Of each wire only its existence is trusted, and no drop is taken to be in force.
  KernelState found;
  const ToolCall show{{"ip", "-netns", names.network_namespace(Side::dial), "-json", "link", "show"}};
  for (const auto& device : nlohmann::json::parse(run_tools({show})[0])) {
    const std::string name = device.at("ifname");
    if (name.starts_with(wire_device_prefix)) found.devices.try_emplace(name);
  }
  std::ranges::set_difference(from.drops, to.drops, std::inserter(found.drops, found.drops.end()));
  change_kernel_state(names, found, to);
}

std::vector<Traffic> kernel_traffic(const Layout& layout) {
  std::vector<Traffic> traffic;
  for (const Side side : sides) {
    const ToolCall show{
        {"tc", "-netns", layout.names().network_namespace(side), "-s", "-json", "qdisc", "show"}};
    std::map<std::string, std::uint64_t> bytes;
    for (const auto& queue : nlohmann::json::parse(run_tools({show})[0]))
      bytes[queue.at("dev")] = queue.at("bytes");
    for (const Wire& wire : layout.topology().wires()) {
      if (wire.mbps == 0 || !layout.in_kernel(wire)) continue;
      Traffic& sent = traffic.emplace_back(Traffic{wire.dialler.name, wire.far_name,
                                                   wire.dialler.role == Peer::Role::source, wire.mbps,
                                                   bytes[layout.device(wire)]});
      if (side == Side::listen) std::swap(sent.from, sent.to);
    }
  }
  return traffic;
}

}  // namespace grove::lab
