#include "lab/cluster/uplink.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netdb.h>

#include <array>

#include "io/deploy/files.h"
#include "io/process/tool.h"

namespace grove::lab {
namespace {

std::string ipv4_address_of(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    throw UserError(fmt::format("the host \"{}\" has no IPv4 address: {}", host, ::gai_strerror(error)));
  }
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(found->ai_addr, found->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  ::freeaddrinfo(found);
  return text.data();
}

// nftables commands that leave the table empty, whether or not it existed.
std::string fresh_table(const LabNames& names) {
  return fmt::format("add table ip {0}\ndelete table ip {0}\nadd table ip {0}\n", names.uplink());
}

std::string masquerade(const LabNames& names, const std::string& match) {
  return fmt::format(
      "add chain ip {0} leaving {{ type nat hook postrouting priority srcnat; }}\n"
      "add rule ip {0} leaving {1} masquerade\n",
      names.uplink(), match);
}

}  // namespace

void create_uplink(const LabNames& names) {
  if (!read_text_file("/proc/sys/net/ipv4/ip_forward").starts_with('1')) {
    throw UserError(
        "--links kernel on many hosts needs forwarding: run `sysctl net.ipv4.ip_forward=1` first");
  }
  const std::string inside = names.network_namespace(Side::listen);
  const std::string device = names.uplink();
  const std::string own_address = names.uplink_address(Side::dial);
  const std::string host_address = names.uplink_address(Side::listen);
  const auto bring_up = [&](const std::string& address) {
    return fmt::format("address add {0}/31 dev {1}\nlink set {1} up\n", address, device);
  };
  run_tools({{{"ip", "-batch", "-"},
              fmt::format("link add {0} type veth peer {0} netns {1}\n", device, inside) +
                  bring_up(host_address)}});
  run_tools({{{"ip", "-netns", inside, "-batch", "-"},
              bring_up(own_address) + fmt::format("route add default via {}\n", host_address)},
             {{"nft", "--file", "-"}, fresh_table(names) + masquerade(names, "iifname " + device)}});
}

void route_uplink(const Layout& layout) {
  std::map<std::uint16_t, unsigned> host_by_port;
  for (const Wire& wire : layout.topology().wires()) {
    if (!layout.in_kernel(wire)) continue;
    for (const Peer& peer : wire.listeners) {
      const Member& listener = layout.topology().member(peer);
      if (!layout.has(listener)) host_by_port[layout.port(listener)] = layout.host_of(listener);
    }
  }
  const LabNames& names = layout.names();
  std::string rules = fresh_table(names) + masquerade(names, "oifname " + names.uplink());
  rules += fmt::format("add chain ip {} arriving {{ type nat hook prerouting priority dstnat; }}\n",
                       names.uplink());
  for (const auto& [port, host] : host_by_port) {
    rules += fmt::format("add rule ip {} arriving tcp dport {} dnat to {}\n", names.uplink(), port,
                         ipv4_address_of(layout.choices().hosts[host]));
  }
  run_tools({{{"ip", "netns", "exec", names.network_namespace(Side::listen), "nft", "--file", "-"}, rules}});
}

void remove_uplink(const LabNames& names) {
  if (::if_nametoindex(names.uplink().c_str()) == 0) return;
  run_tools({{{"ip", "link", "delete", names.uplink()}},
             {{"nft", "--file", "-"}, fresh_table(names) + "delete table ip " + names.uplink() + '\n'}});
}

}  // namespace grove::lab
