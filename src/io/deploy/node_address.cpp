#include "io/deploy/node_address.h"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "base/errors.h"
#include "io/deploy/settings.h"
#include "model/campus/gateway_hosts.h"

namespace grove {
namespace {

constexpr std::uint16_t default_port = 7400;

// A lab chooses the addresses itself, and has them only in the relays' own settings.
std::optional<Endpoint> address_of(const Peer& relay, const Campus& campus, const Deployment& deployment) {
  if (!deployment.is_lab()) {
    const auto stated = campus.addresses.find(relay.name);
    if (stated == campus.addresses.end()) return std::nullopt;
    return parse_address(relay.name, stated->second);
  }
  if (!std::filesystem::exists(deployment.settings_file(relay))) return std::nullopt;
  for (const Endpoint& endpoint : read_relay_settings(deployment.settings_file(relay)).network.listen) {
    if (endpoint.host != "0.0.0.0") return endpoint;
  }
  return std::nullopt;
}

}  // namespace

Endpoint parse_address(const std::string& node, const std::string& address) {
  Endpoint endpoint{std::string(host_in(address)), default_port};
  const std::size_t brackets = address.starts_with('[') ? 2 : 0;
  const std::string rest = address.substr(std::min(endpoint.host.size() + brackets, address.size()));
  bool good = !endpoint.host.empty() && endpoint.host.find_first_of(" /") == std::string::npos;
  if (!rest.empty()) {
    const auto [end, error] = std::from_chars(rest.data() + 1, rest.data() + rest.size(), endpoint.port);
    good = good && rest[0] == ':' && error == std::errc() && *end == '\0';
  }
  if (good && endpoint.port > 0 && endpoint.port < UINT16_MAX) return endpoint;
  throw UserError(
      fmt::format(R"(the address of "{}" is "{}": write HOST, HOST:PORT or [IPV6]:PORT)", node, address));
}

std::string address_text(const Endpoint& endpoint) {
  const bool is_ipv6 = endpoint.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? '[' + endpoint.host + ']' : endpoint.host, endpoint.port);
}

NetworkSettings source_network_in(const Campus& campus, SegmentId segment, const Deployment& deployment) {
  NetworkSettings network = deployment.source_network(campus.segments[segment].name);
  for (const NodeId id : campus.segments[segment].relays) {
    const Node& node = campus.nodes[id];
    const Peer relay{Peer::Role::relay, node.name};
    if (network.peers.contains(relay)) continue;
    const std::optional<Endpoint> address = address_of(relay, campus, deployment);
    if (!address) continue;
    network.peers[relay] = *address;
    if (node.key_generation > 0) network.key_generations[relay] = node.key_generation;
  }
  return network;
}

std::optional<NetworkSettings> with_stated_addresses(NetworkSettings network, const Campus& campus) {
  bool differs = false;
  for (auto& [relay, endpoint] : network.peers) {
    const auto stated = campus.addresses.find(relay.name);
    if (stated == campus.addresses.end()) continue;
    const Endpoint other = parse_address(relay.name, stated->second);
    differs |= other.host != endpoint.host || other.port != endpoint.port;
    endpoint = other;
  }
  return differs ? std::optional(std::move(network)) : std::nullopt;
}

}  // namespace grove
