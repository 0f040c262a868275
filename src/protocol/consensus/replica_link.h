#pragma once

#include <vector>

#include "base/machine.h"
#include "protocol/consensus/replica_messages.h"
#include "protocol/consensus/replica_status.h"

namespace grove {

// The one connection between two replicas: dialling, framing, liveness and credit for bulk data.
// The replica with the lower number dials.
class ReplicaLink {
 public:
  ReplicaLink(ReplicaId self, ReplicaId peer, Transport& transport, const LogStorage& storage)
      : peer_(peer), dials_(self < peer), transport_(transport), storage_(storage) {}

  ReplicaId peer() const { return peer_; }
  bool owns(ConnectionId connection) const { return connection == connection_; }
  bool connected() const { return session_.connected; }
  bool peer_has_room() const { return session_.peer_has_room; }
  bool has_credit() const;
  bool needs_keepalive(Micros now) const;

  // Closes any earlier connection, so nothing that the peer said before a restart arrives after it.
  void on_connected(ConnectionId connection, Micros now);
  void on_closed(Micros now);
  // The messages that these bytes complete. Closes the connection on malformed ones.
  std::vector<replica_message::Message> receive(ByteView bytes, Micros now);
  // Dropped if there is no connection.
  void send(replica_message::Body body, Micros now);
  // Dials, and closes a silent connection.
  void maintain(Micros now);

 private:
  struct Session {
    bool connected = false;
    bool peer_has_room = false;
    Bytes inbox;
    std::uint64_t bulk_sent_bytes = 0;
    std::uint64_t bulk_credited_bytes = 0;
    std::uint64_t bulk_received_bytes = 0;
    std::uint64_t bulk_taken_bytes = 0;
  };

  void close(Micros now);

  ReplicaId peer_;
  bool dials_;
  Transport& transport_;
  const LogStorage& storage_;
  ConnectionId connection_ = 0;
  Session session_;
  Micros heard_at_ = 0;
  Micros sent_at_ = 0;
  Micros dial_at_ = 0;
  Bytes frame_;
};

}  // namespace grove
