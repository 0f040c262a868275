#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace grove {

// Unique for the life of a Transport, and never 0.
using ConnectionId = std::uint64_t;

// Who is at the other end of a connection, as its certificate proves.
struct Peer {
  enum class Role : std::uint8_t { relay, replica, source };

  Role role = Role::relay;
  std::string name;  // A relay's name, a replica's number from "1", or a source's segment.

  auto operator<=>(const Peer&) const = default;
};

struct PacketCounts {
  std::int64_t sent = 0;
  std::int64_t lost = 0;  // Those that were sent again, less those that the peer then had twice.
};

// What the kernel knows of a connection. It tells a slow or lossy network from a peer that is busy or gone.
struct Transit {
  std::size_t undelivered_bytes = 0;  // Sent by us, and not yet at the peer's machine.
  bool peer_has_room = true;          // If not, they wait for the peer's program and not for the network.
  bool is_mending = false;            // A packet was lost, either way, but later ones have arrived.
  Micros round_trip = 0;              // The shortest of the last minutes, so no queue is part of it.
  PacketCounts packets;               // Since it began.
};

// Ordered, authenticated byte streams. No call re-enters the Machine.
class Transport {
 public:
  virtual ~Transport() = default;

  // Followed by on_connected or on_closed for the returned id.
  virtual ConnectionId dial(const Peer& peer) = 0;
  // Takes all the bytes: senders bound what they have outstanding. Unknown ids are ignored.
  virtual void send(ConnectionId connection, ByteView bytes) = 0;
  // No further event follows for this id, not even on_closed.
  virtual void close(ConnectionId connection) = 0;
  // For the operator's log, before the connection is closed for it.
  virtual void note_protocol_error(ConnectionId /*connection*/, std::string_view /*reason*/) {}
  // A hint from poll, for the sleep that follows: little can be done before this connection speaks, so other
  // connections' events may wait for that, or for `until` at the latest.
  virtual void doze(ConnectionId /*awaited*/, Micros /*until*/) {}
  // A hint that lasts: once the start of a long write has come, what follows it on that connection may wait
  // this long, so that one wake-up reads more.
  virtual void set_gathering_time(Micros /*time*/) {}
  // It costs system calls, so ask only when in doubt.
  virtual Transit transit(ConnectionId /*connection*/) const { return {}; }
  // How long input has lately waited on this machine before it was read: the measure of a busy processor.
  virtual Micros lag() const { return 0; }
  // What this process has used so far. It costs a system call.
  virtual Micros processor_time() const { return 0; }
};

// Protocol logic without I/O. The real processes and the simulator drive it in the same way: they
// deliver the events that are ready, call poll once, and sleep until the next event or poll's answer.
class Machine {
 public:
  virtual ~Machine() = default;

  // For dialled and accepted connections alike.
  virtual void on_connected(ConnectionId connection, const Peer& peer, Micros now) = 0;
  virtual void on_bytes(ConnectionId connection, ByteView bytes, Micros now) = 0;
  virtual void on_closed(ConnectionId connection, Micros now) = 0;
  // Does what is due. Returns when it next has something to do, or `never`.
  virtual Micros poll(Micros now) = 0;
};

}  // namespace grove
