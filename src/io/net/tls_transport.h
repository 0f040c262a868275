#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/machine.h"
#include "io/net/event_loop.h"
#include "io/net/transport_limits.h"
#include "model/settings/endpoint.h"

namespace grove {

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
  // Closes every connection and listener, so that peers need not wait for an owner that is about to end.
  void hang_up();
  void set_limits(const TransportLimits& limits);
  // Lines for an operator, such as why a peer was turned away. At most a few a second.
  void on_note(std::function<void(std::string_view)> note);
  // The port of settings.listen[index], which the kernel chose if that was 0.
  std::uint16_t listening_port(std::size_t index = 0) const;

  ConnectionId dial(const Peer& peer) override;
  // For a peer whose key several machines have.
  ConnectionId dial_at(const Peer& peer, const Endpoint& endpoint);
  // What is sent to a connection until the end of the machine's poll leaves in one write.
  void send(ConnectionId connection, ByteView bytes) override;
  void close(ConnectionId connection) override;
  void note_protocol_error(ConnectionId connection, std::string_view reason) override;
  // The whole loop dozes.
  void doze(ConnectionId awaited, Micros until) override;
  void set_gathering_time(Micros time) override;
  Transit transit(ConnectionId connection) const override;
  // A secret that only its two ends have. Empty unless it is open.
  Bytes binding(ConnectionId connection) const;
  Micros lag() const override;
  Micros processor_time() const override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace grove
