#include "io/net/socket.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <regex>
#include <system_error>
#include <thread>

#include "base/errors.h"

namespace grove {
namespace {

// The kernel keeps a connection that has sent nothing to itself for about this long.
constexpr int silent_connection_seconds = 5;
constexpr int max_waiting_connections = 4096;
// A dial that fails is tried again, but a process cannot do without its files.
constexpr int descriptors_for_files = 16;

[[noreturn]] void throw_errno(const std::string& action) {
  throw UserError(fmt::format("{}: {}", action, std::strerror(errno)));
}

sockaddr* raw(SocketAddress& address) { return reinterpret_cast<sockaddr*>(&address.storage); }
const sockaddr* raw(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

int look_up(const Endpoint& endpoint, int flags, std::vector<SocketAddress>& addresses) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found);
  if (error != 0) return error;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    SocketAddress& address = addresses.emplace_back(SocketAddress{.size = one->ai_addrlen});
    std::memcpy(&address.storage, one->ai_addr, one->ai_addrlen);
  }
  freeaddrinfo(found);
  return 0;
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

std::string numeric_host(const SocketAddress& address) {
  char host[NI_MAXHOST] = "";
  getnameinfo(raw(address), address.size, host, sizeof host, nullptr, 0, NI_NUMERICHOST);
  return host;
}

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6)
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
  return ntohl(reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

// A machine's own name often leads to loopback there, as Debian's installer arranges with 127.0.1.1, while
// other machines find its real address. Only a number or a name like localhost asks for loopback.
SocketAddress address_to_listen_on(const Endpoint& endpoint) {
  static const std::regex local_name(R"((.*\.)?(ip6-)?(localhost|loopback)[46]?(\.localdomain[46]?)?\.?)",
                                     std::regex::icase);
  const std::vector<SocketAddress> found = resolve(endpoint).get();
  if (const auto outward = std::ranges::find_if_not(found, is_loopback); outward != found.end())
    return *outward;
  std::vector<SocketAddress> numeric;
  if (look_up(endpoint, AI_NUMERICHOST, numeric) == 0 || std::regex_match(endpoint.host, local_name))
    return found.front();
  return resolve({"0.0.0.0", endpoint.port}).get().front();
}

// Moves this thread into a network namespace for the visit's lifetime.
class NamespaceVisit {
 public:
  explicit NamespaceVisit(const std::filesystem::path& target) {
    if (target.empty()) return;
    home_ = Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    const Descriptor visited(open(target.c_str(), O_RDONLY | O_CLOEXEC));
    if (!home_ || !visited || setns(visited.get(), CLONE_NEWNET) != 0) {
      throw_errno("cannot enter the network namespace " + target.string());
    }
  }
  ~NamespaceVisit() {
    // Every later socket of this thread would be made in the wrong network.
    if (home_ && setns(home_.get(), CLONE_NEWNET) != 0) std::terminate();
  }

 private:
  Descriptor home_;
};

// Accepted sockets inherit these options from their listener.
Descriptor make_socket(const SocketAddress& address, const std::filesystem::path& network_namespace) {
  const NamespaceVisit visit(network_namespace);
  Descriptor made(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) throw_errno("cannot make a socket");
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(made, IPPROTO_TCP, TCP_NODELAY, 1);
  return made;
}

}  // namespace

std::shared_future<std::vector<SocketAddress>> resolve(const Endpoint& endpoint) {
  if (std::vector<SocketAddress> addresses; look_up(endpoint, AI_NUMERICHOST, addresses) == 0) {
    std::promise<std::vector<SocketAddress>> known;
    known.set_value(addresses);
    return known.get_future();
  }
  std::packaged_task<std::vector<SocketAddress>()> task([endpoint] {
    std::vector<SocketAddress> addresses;
    if (const int error = look_up(endpoint, 0, addresses); error != 0) {
      throw UserError(fmt::format("cannot look up {}: {}", endpoint.host, gai_strerror(error)));
    }
    return addresses;
  });
  auto answer = task.get_future();
  std::thread(std::move(task)).detach();
  return answer;
}

Descriptor start_listening(const Endpoint& endpoint) {
  const SocketAddress address = address_to_listen_on(endpoint);
  Descriptor socket = make_socket(address, endpoint.network_namespace);
  set_option(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, silent_connection_seconds);
  if (bind(socket.get(), raw(address), address.size) != 0 ||
      listen(socket.get(), max_waiting_connections) != 0) {
    throw_errno(fmt::format("cannot listen on {}:{}", endpoint.host, endpoint.port));
  }
  return socket;
}

Descriptor start_connecting(const SocketAddress& address, const std::filesystem::path& network_namespace) {
  Descriptor socket = make_socket(address, network_namespace);
  if (!socket.spares(descriptors_for_files)) throw UserError(std::strerror(EMFILE));
  if (connect(socket.get(), raw(address), address.size) != 0 && errno != EINPROGRESS) {
    throw UserError(std::strerror(errno));
  }
  return socket;
}

void set_low_water_mark(const Descriptor& socket, std::size_t bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
}

std::optional<std::string> local_host_towards(const Endpoint& endpoint) {
  const SocketAddress far = resolve(endpoint).get().front();
  if (is_loopback(far)) return std::nullopt;
  const Descriptor probe(socket(far.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress near;
  if (!probe || connect(probe.get(), raw(far), far.size) != 0 ||
      getsockname(probe.get(), raw(near), &near.size) != 0) {
    throw_errno("no way leads to " + endpoint.host);
  }
  return numeric_host(near);
}

std::uint16_t local_port(const Descriptor& socket) {
  SocketAddress address;
  getsockname(socket.get(), raw(address), &address.size);
  return ntohs(reinterpret_cast<const sockaddr_in&>(address.storage).sin_port);  // IPv6 has it there too.
}

std::string remote_host(const Descriptor& socket) {
  SocketAddress address;
  return getpeername(socket.get(), raw(address), &address.size) == 0 ? numeric_host(address)
                                                                     : "an unknown address";
}

}  // namespace grove
