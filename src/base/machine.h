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
