#pragma once

#include <cstddef>

#include "base/units.h"

namespace grove {

// What one server spends on its clients. docs/dev/limits.md lists these.
struct HttpLimits {
  // Each has a thread. Beyond this, the one that has waited longest for a request gives way.
  std::size_t connections = 512;
  // Fewer than the connections, so that other routes always find one.
  std::size_t queries = 384;
  std::size_t body_bytes = std::size_t{512} << 20;  // Of all requests together.

  Micros idle =
      120 * second;  // Before a request. Longer than clients keep a connection, so they close first.
  Micros stall = 10 * second;           // For a whole head, and for any pause in a body or an answer.
  std::size_t least_bytes_per_s = 256;  // Of a body.
};

// The start line and headers of a message. They are read before anyone is known.
inline constexpr std::size_t max_head_bytes = 32 << 10;
inline constexpr std::size_t max_headers = 128;
inline constexpr std::size_t max_url_parameters = 1024;

}  // namespace grove
