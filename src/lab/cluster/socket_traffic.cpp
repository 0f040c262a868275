#include "lab/cluster/socket_traffic.h"

#include <ranges>
#include <sstream>
#include <unordered_map>

#include "io/process/tool.h"

namespace grove::lab {
namespace {

constexpr std::uint64_t payload_bytes_per_packet = 1448;
constexpr std::uint64_t header_bytes_per_packet = 66;

struct Socket {
  std::string local;  // address:port
  std::string remote;
  pid_t pid = 0;
  std::uint64_t bytes = 0;
};

std::uint64_t number_after(const std::string& line, std::string_view label) {
  const std::size_t at = line.find(label);
  return at == std::string::npos ? 0 : std::strtoull(line.c_str() + at + label.size(), nullptr, 10);
}

// By "local remote".
std::unordered_map<std::string, Socket> open_sockets() {
  std::istringstream lines(run_tools({{{"ss", "--tcp", "--ipv4", "--info", "--numeric", "--processes",
                                        "--no-header", "--oneline", "state", "established"}}})[0]);
  std::unordered_map<std::string, Socket> sockets;
  for (std::string line, queue; std::getline(lines, line);) {
    Socket socket;
    std::istringstream(line) >> queue >> queue >> socket.local >> socket.remote;
    socket.pid = static_cast<pid_t>(number_after(line, ",pid="));
    const std::uint64_t payload = number_after(line, " bytes_sent:");
    const std::uint64_t packets =
        std::max(number_after(line, " segs_out:"), payload / payload_bytes_per_packet);
    socket.bytes = payload + packets * header_bytes_per_packet;
    sockets[socket.local + ' ' + socket.remote] = socket;
  }
  return sockets;
}

}  // namespace

std::vector<Traffic> socket_traffic(const Layout& layout, const std::vector<NodeProcess>& nodes) {
  const Topology& topology = layout.topology();
  std::unordered_map<pid_t, NodeId> node_of;
  for (const NodeProcess& node : nodes) {
    if (node.pid != 0) node_of[node.pid] = topology.member(node.peer).node;
  }
  std::map<std::pair<NodeId, NodeId>, std::uint64_t> sent;  // From, to. A source is no_node.
  const auto owner = [&](const Socket& socket) {
    const auto node = node_of.find(socket.pid);
    return node == node_of.end() ? no_node : node->second;
  };
  const auto sockets = open_sockets();
  for (const auto& [ends, socket] : sockets) {
    const auto other = sockets.find(socket.remote + ' ' + socket.local);
    if (other != sockets.end()) sent[{owner(socket), owner(other->second)}] += socket.bytes;
  }
  // All sources are in a few processes, so a relay's home segments split its sources' bytes by their sensors.
  std::map<std::string, double> share_of_segment;
  std::map<NodeId, double> sensors_at_home;
  const auto has_sensors = [](const Segment& segment) { return !segment.sensors.empty(); };
  for (const Segment& segment : topology.campus().segments | std::views::filter(has_sensors))
    sensors_at_home[segment.relays.front()] += segment.sensors.size();
  for (const Segment& segment : topology.campus().segments | std::views::filter(has_sensors))
    share_of_segment[segment.name] = segment.sensors.size() / sensors_at_home[segment.relays.front()];

  std::vector<Traffic> traffic;
  for (const Wire& wire : topology.wires()) {
    const Member& far = topology.member(wire.listeners[0]);
    if (wire.mbps == 0 || !layout.dials_here(wire) || !layout.has(far)) continue;
    const bool segment = wire.dialler.role == Peer::Role::source;
    const NodeId near = segment ? no_node : topology.member(wire.dialler).node;
    const double share = segment ? share_of_segment[wire.dialler.name] : 1;
    const auto bytes = [&](NodeId from, NodeId to) {
      return static_cast<std::uint64_t>(share * static_cast<double>(sent[{from, to}]));
    };
    traffic.push_back({wire.dialler.name, wire.far_name, segment, wire.mbps, bytes(near, far.node)});
    traffic.push_back({wire.far_name, wire.dialler.name, segment, wire.mbps, bytes(far.node, near)});
  }
  return traffic;
}

}  // namespace grove::lab
