#pragma once

#include <sys/socket.h>

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "io/net/descriptor.h"
#include "model/settings/endpoint.h"

namespace grove {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

// At least one address, the preferred first. Ready at once for a numeric host. A name is looked up on a
// thread of its own. get() throws UserError.
std::shared_future<std::vector<SocketAddress>> resolve(const Endpoint& endpoint);

// These sockets never block. Both functions throw UserError.
Descriptor start_listening(const Endpoint& endpoint);
Descriptor start_connecting(const SocketAddress& address, const std::filesystem::path& network_namespace);

// The socket counts as readable only once it holds this many bytes, or has ended.
void set_low_water_mark(const Descriptor& socket, std::size_t bytes);

// This machine's address on the way to the endpoint, unless that is loopback. Sends nothing. Throws
// UserError.
std::optional<std::string> local_host_towards(const Endpoint& endpoint);

std::uint16_t local_port(const Descriptor& socket);
// For messages.
std::string remote_host(const Descriptor& socket);

}  // namespace grove
