#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/machine.h"
#include "net/endpoint.h"
#include "net/event_loop.h"

namespace grove {

struct TransportLimits {
  // A dial ends after this long without progress. An accepted connection is given longer, since its
  // dialler gives up by itself.
  Micros dial_patience = 1500 * millisecond;
  Micros max_handshake_time = 20 * second;
  std::size_t max_handshake_bytes = std::size_t{16} << 10;
  // Accepted connections that have not yet proved who they are. The oldest gives way to a new one.
  std::size_t max_strangers = 128;
  // Accepted connections under one name. A node's oldest gives way; a segment's newest is turned away.
  std::size_t max_connections_per_node = 8;
  std::size_t max_connections_per_segment = 16'384;
  // A peer that leaves this much unread is closed.
  std::size_t max_unsent_bytes = std::size_t{16} << 20;
};

// One machine's connections: TCP with TLS 1.3, both ends authenticated. A loop drives any number of these.
//
//   TlsTransport transport(loop, settings);
//   Relay relay(config, transport);
//   transport.drive(relay);
//   loop.run();
//
// Use it on the loop's thread only, and do not destroy it from inside its own machine's calls.
// If on_bytes throws MalformedInput, that connection is closed and on_closed follows.
class TlsTransport final : public Transport {
 public:
  // Starts listening. Throws UserError if a key cannot be read or an address cannot be bound.
  // Transports with the same credentials share them in memory.
  TlsTransport(EventLoop& loop, NetworkSettings settings, TransportLimits limits = {});
  ~TlsTransport() override;

  // Call before the loop next runs. The machine is polled soon, then after its events and when it is due.
  void drive(Machine& machine);
  // Has the machine polled at the end of this turn. Call it after giving the machine work from outside.
  void wake();

  // Takes new peers, listeners and keys. Open connections stay. If it throws, nothing has changed.
  void reconfigure(NetworkSettings settings);
  // Lines for an operator, such as why a peer was turned away. At most a few a second.
  void on_note(std::function<void(std::string_view)> note);
  // The port of settings.listen[index], which the kernel chose if that was 0.
  std::uint16_t listening_port(std::size_t index = 0) const;

  ConnectionId dial(const Peer& peer) override;
  // What is sent to a connection until the end of the machine's poll leaves in one write.
  void send(ConnectionId connection, ByteView bytes) override;
  void close(ConnectionId connection) override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace grove
