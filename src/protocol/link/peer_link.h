#pragma once

#include <functional>

#include "base/machine.h"

namespace grove {

// The one connection between two equals, of which one dials. It carries frames, and ends in a silence.
class PeerLink {
 public:
  struct Limits {
    std::size_t max_frame_bytes = 0;
    Micros max_silence = 0;
    Micros redial_delay = 0;
  };

  PeerLink(Transport& transport, Peer peer, bool dials, Limits limits)
      : transport_(transport), peer_(std::move(peer)), dials_(dials), limits_(limits) {}

  const Peer& peer() const { return peer_; }
  bool owns(ConnectionId connection) const { return connection == connection_; }
  bool connected() const { return connected_; }
  Micros sent_at() const { return sent_at_; }

  // Closes any earlier connection, so nothing that the peer said before a restart arrives after it.
  void on_connected(ConnectionId connection, Micros now);
  void on_closed(Micros now);
  // Passes on the frames that these bytes complete. If that throws MalformedInput, the connection is closed.
  void receive(ByteView bytes, Micros now, const std::function<void(ByteView)>& take_frame);
  // `write_frame` appends the content. Requires a connection.
  void send(Micros now, const std::function<void(Bytes&)>& write_frame);
  // Dials, and closes a silent connection.
  void maintain(Micros now);
  void close(Micros now);

 private:
  Transport& transport_;
  Peer peer_;
  bool dials_;
  Limits limits_;
  ConnectionId connection_ = 0;
  bool connected_ = false;
  Bytes inbox_;
  Bytes frame_;
  Micros heard_at_ = 0;
  Micros sent_at_ = 0;
  Micros dial_at_ = 0;
};

}  // namespace grove
