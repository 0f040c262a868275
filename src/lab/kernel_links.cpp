#include "lab/kernel_links.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "lab/tool.h"
#include "lab/uplink.h"

namespace grove::lab {
namespace {

constexpr std::array sides{Side::dial, Side::listen};

constexpr double full_packet_bytes = 1514;  // At MTU 1500, with the Ethernet header that the bucket counts.
constexpr double burst_packets = 2;
constexpr double burst_seconds = 0.005;
constexpr double queue_packets = 30;
constexpr double queue_seconds = 0.1;
// The kernel's neighbour table is shared by all namespaces and holds 1,024 entries that it has learnt.
// Permanent ones do not count, so every end has this address and is told of its peer.
constexpr const char* hardware_address = "02:00:00:00:00:01";
// Drops are routing rules of the receiving side, where the sender cannot see them. They must come before
// the rule that delivers local packets.
constexpr unsigned drop_priority = 10;
constexpr unsigned local_priority = 20;

// Commands for `tool -batch`, by Side.
using Batches = std::array<std::string, 2>;

std::size_t index(Side side) { return static_cast<std::size_t>(side); }

void run_batches(const char* tool, const LabNames& names, const Batches& batches) {
  std::vector<ToolCall> calls;
  for (const Side side : sides) {
    if (batches[index(side)].empty()) continue;
    calls.push_back({{tool, "-netns", names.network_namespace(side), "-batch", "-"}, batches[index(side)]});
  }
  run_tools(calls);
}

// The bucket counts a large offloaded packet as the full packets that it stands for, and cuts it up if it
// is larger than the burst, so offloading stays on.
std::string bucket_command(const std::string& device, double mbps) {
  const double bytes_per_second = std::max(mbps * 1e6 / 8, 1.0);
  return fmt::format("qdisc replace dev {} root tbf rate {:.0f}bps burst {:.0f} limit {:.0f}\n", device,
                     bytes_per_second,
                     std::max(burst_packets * full_packet_bytes, burst_seconds * bytes_per_second),
                     std::clamp(queue_seconds * bytes_per_second, queue_packets * full_packet_bytes, 1e9));
}

void add_rules(Batches& batches, const char* verb, const KernelState& these, const KernelState& except) {
  for (const KernelState::Drop& drop : these.drops) {
    if (except.drops.contains(drop)) continue;
    const auto& [side, device, port] = drop;
    batches[index(side)] += fmt::format("rule {} priority {} iif {} {} {} blackhole\n", verb, drop_priority,
                                        device, side == Side::listen ? "dport" : "sport", port);
  }
}

}  // namespace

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
  run_batches("ip", names, {rules, rules});
}

void remove_kernel_links(const LabNames& names) {
  remove_uplink(names);
  for (const Side side : sides) {
    if (!std::filesystem::exists(names.namespace_file(side))) continue;
    run_tools({{{"ip", "netns", "delete", names.network_namespace(side)}}});
  }
}

void change_kernel_state(const LabNames& names, const KernelState& from, const KernelState& to) {
  std::string pairs;
  Batches settings;
  std::string buckets;
  for (const auto& [name, device] : from.devices) {
    if (!to.devices.contains(name)) pairs += fmt::format("link delete {}\n", name);
  }
  for (const auto& [name, device] : to.devices) {
    const auto before = from.devices.find(name);
    if (before != from.devices.end() && before->second == device) continue;
    if (device.mbps > 0) buckets += bucket_command(name, device.mbps);
    if (before != from.devices.end()) continue;
    const std::string end =
        fmt::format("name {} address {} mtu 1500 numtxqueues 1 numrxqueues 1", name, hardware_address);
    pairs += fmt::format("link add {0} type veth peer {0} netns {1}\n", end,
                         names.network_namespace(Side::listen));
    for (const Side side : sides) {
      settings[index(side)] += fmt::format(
          "address add {1}/31 dev {0}\nlink set {0} up\nneighbour add {2} lladdr {3} dev {0} nud permanent\n",
          name, device.addresses[index(side)], device.addresses[1 - index(side)], hardware_address);
    }
  }
  add_rules(settings, "add", to, from);
  add_rules(settings, "del", from, to);
  run_batches("ip", names, {pairs, ""});
  run_batches("ip", names, settings);
  run_batches("tc", names, {buckets, buckets});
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
