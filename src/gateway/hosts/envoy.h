#pragma once

#include "gateway/hosts/greeting.h"
#include "io/net/tls_transport.h"

namespace grove::gateway {

// A reserve's calls to a member that it misses: docs/dev/journal.md. They reach one whose key has been
// replaced too, so they carry no reading, and all that comes back is under which roster it leads. Use it on
// the loop's thread only.
class Envoy final : private Machine {
 public:
  using OnAnswer = std::function<void(const journal::HostName&, Revision)>;

  // These two throw UserError.
  Envoy(EventLoop& loop, const NetworkSettings& of_a_segment, OnAnswer on_answer);
  void reconfigure(const NetworkSettings& of_a_segment) { tls_.reconfigure({of_a_segment.credentials}); }

  // Call either often. The first call leaves the usual connection time to come back.
  void seek(const journal::HostEntry& member, Greeting greeting, Micros now);
  void rest() { next_call_ = never; }

 private:
  void on_connected(ConnectionId /*connection*/, const Peer& /*peer*/, Micros /*now*/) override {}
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros /*now*/) override { return never; }

  TlsTransport tls_;
  const OnAnswer on_answer_;
  std::optional<ConnectionId> call_;
  journal::HostName called_;
  Bytes answer_;
  Micros next_call_ = never;
};

}  // namespace grove::gateway
