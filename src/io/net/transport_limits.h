#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace grove {

struct TransportLimits {
  // A dial ends after this long without progress. An accepted connection has the whole handshake time,
  // since its dialler gives up by itself.
  Micros dial_patience = 1500 * millisecond;
  Micros max_handshake_time = 20 * second;
  std::size_t max_handshake_bytes = std::size_t{16} << 10;

  // Accepted connections that have not yet proved who they are. One that has not begun a handshake gives
  // way to a newcomer at once, and any other after the grace. Until then, newcomers wait in the kernel.
  std::size_t max_strangers = 96;
  Micros stranger_grace = second;

  // Accepted connections from one relay or replica. The oldest gives way. Relays bound their own sources.
  std::size_t max_connections_per_node = 8;

  // While there are at most this many connections, each new one keeps its own TLS buffers, of 34 kB. That
  // saves a process that wakes with cold caches two allocations a message. A crowd is better off sharing.
  std::size_t max_connections_with_buffers = 0;

  // A peer that leaves this much unread is closed.
  std::size_t max_unsent_bytes = std::size_t{16} << 20;
  // Well inside what AES-GCM may encrypt under one key.
  std::uint64_t max_bytes_per_key = std::uint64_t{64} << 30;
};

}  // namespace grove
