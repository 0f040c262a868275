#pragma once

#include <functional>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "io/net/socket.h"

namespace grove {

// Where a peer's name has last led. Dials take these addresses in turn until one works, and go on using them
// while the name server fails. An outdated address does no harm, since a peer is known by its key.
class KnownAddresses {
 public:
  using Lookup = std::shared_future<std::vector<SocketAddress>>;
  using Resolver = std::function<Lookup(const Endpoint&)>;

  explicit KnownAddresses(Endpoint endpoint, Resolver resolver = resolve)
      : endpoint_(std::move(endpoint)), resolver_(std::move(resolver)) {}

  const Endpoint& endpoint() const { return endpoint_; }

  // Looks the name up again, unless the last lookup is still running.
  void refresh();
  // The address for a dial that called refresh() this long ago, or nothing if it should wait for the lookup.
  // Throws UserError if there is none to be had within `patience`.
  std::optional<SocketAddress> choose(Micros waited, Micros patience);
  // The others are tried before this one is tried again.
  void note_failure(const SocketAddress& address);
  // Adds to the reason for a failed dial what the operator needs to know about a name.
  std::string explain(const std::string& reason, const SocketAddress& address) const;

 private:
  void take_answer();

  Endpoint endpoint_;
  Resolver resolver_;
  Lookup lookup_;                         // Valid until its answer is taken.
  std::vector<SocketAddress> addresses_;  // The next to try comes first.
  std::string lookup_failure_;            // Empty if the last lookup worked.
};

}  // namespace grove
