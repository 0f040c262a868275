#include "clients/devices/bacnet_port/port.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <array>
#include <cstring>
#include <memory>
#include <random>
#include <set>

namespace grove::bacnet {
namespace {

// All devices answer a Who-Is at once, and requests to absent ones take room while ARP seeks them.
constexpr int buffer_bytes = 4 << 20;
constexpr int datagrams_per_turn = 256;

sockaddr to_socket_address(IpAddress address) {
  return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, htons(address.port), {htonl(address.host)}});
}

IpAddress from_socket_address(const sockaddr& address) {
  const auto inet = std::bit_cast<sockaddr_in>(address);
  return {ntohl(inet.sin_addr.s_addr), ntohs(inet.sin_port)};
}

[[noreturn]] void fail(IpAddress local, std::string_view cause) {
  throw UserError(fmt::format("cannot use {} for BACnet: {}", spelling_of(local), cause));
}

struct Network {
  std::uint32_t host = 0;
  std::uint32_t host_bits = 0;
  unsigned flags = 0;
};

std::vector<Network> own_networks() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, &::freeifaddrs);
  std::vector<Network> networks;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != AF_INET) continue;
    networks.push_back({from_socket_address(*one->ifa_addr).host,
                        ~from_socket_address(*one->ifa_netmask).host, one->ifa_flags});
  }
  return networks;
}

std::uint32_t broadcast_host(IpAddress local) {
  if (local.host == INADDR_ANY) return INADDR_BROADCAST;
  for (const auto [host, host_bits, flags] : own_networks()) {
    const bool has_whole_subnet = (flags & IFF_LOOPBACK) != 0;
    if (host == local.host || (has_whole_subnet && (host | host_bits) == (local.host | host_bits)))
      return host_bits > 1 ? host | host_bits : INADDR_BROADCAST;
  }
  fail(local, "it is no address of this machine");
}

// Linux sends to 255.255.255.255 only by the default route.
std::set<std::uint32_t> all_broadcast_hosts() {
  constexpr unsigned wanted = IFF_UP | IFF_BROADCAST;
  std::set<std::uint32_t> hosts;
  for (const auto [host, host_bits, flags] : own_networks()) {
    if ((flags & wanted) == wanted) hosts.insert(host_bits > 1 ? host | host_bits : INADDR_BROADCAST);
  }
  return hosts;
}

Descriptor bound_socket(IpAddress address, bool is_shared) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  for (const auto& [option, value] : {std::pair{SO_BROADCAST, 1},
                                      {SO_REUSEADDR, is_shared},
                                      {SO_RCVBUF, buffer_bytes},
                                      {SO_SNDBUF, buffer_bytes}})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value);
  const sockaddr raw = to_socket_address(address);
  if (::bind(socket.get(), &raw, sizeof raw) != 0) fail(address, std::strerror(errno));
  return socket;
}

}  // namespace

Port::Port(EventLoop& loop, IpAddress local)
    : loop_(loop),
      local_(local),
      broadcast_{broadcast_host(local), local.port},
      client_(agenda_, std::bind_front(&Port::send, this), std::random_device()()),
      timer_(loop, [this] { with_client([](Client&) {}); }) {}

void Port::open() {
  std::vector<Descriptor> sockets;
  sockets.push_back(bound_socket(local_, false));
  if (local_.host != INADDR_ANY && local_.port != 0) sockets.push_back(bound_socket(broadcast_, true));
  sockets_ = std::move(sockets);
  for (const Descriptor& socket : sockets_) loop_.watch(socket.get(), EPOLLIN, *this);
}

void Port::close() {
  for (const Descriptor& socket : sockets_) loop_.unwatch(socket.get());
  sockets_.clear();
}

void Port::with_client(const std::function<void(Client&)>& work) {
  agenda_.advance(EventLoop::now());
  work(client_);
  timer_.set(agenda_.deadline());
}

// A datagram that cannot be sent is as one that is lost.
void Port::send(IpAddress to, ByteView datagram) {
  if (sockets_.empty()) return;
  const bool is_for_all = local_.host == INADDR_ANY && to.host == INADDR_BROADCAST;
  for (const std::uint32_t host : is_for_all ? all_broadcast_hosts() : std::set{to.host}) {
    const sockaddr raw = to_socket_address({host, to.port});
    ::sendto(sockets_.front().get(), datagram.data(), datagram.size(), 0, &raw, sizeof raw);
  }
}

void Port::on_ready(std::uint32_t) {
  for (const Descriptor& socket : sockets_) receive(socket);
}

void Port::receive(const Descriptor& socket) {
  std::array<std::uint8_t, UINT16_MAX> bytes;
  for (int count = 0; count < datagrams_per_turn; ++count) {
    sockaddr sender{};
    socklen_t sender_size = sizeof sender;
    const ssize_t size = ::recvfrom(socket.get(), bytes.data(), bytes.size(), 0, &sender, &sender_size);
    if (size < 0) return;
    with_client([&](Client& client) {
      client.on_datagram(from_socket_address(sender), std::span(bytes).first(size));
    });
  }
}

}  // namespace grove::bacnet
