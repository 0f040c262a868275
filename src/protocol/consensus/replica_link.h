#pragma once

#include <vector>

#include "protocol/consensus/replica_messages.h"
#include "protocol/consensus/replica_status.h"
#include "protocol/link/peer_link.h"

namespace grove {

// The messages between two replicas, and their credit for bulk data. The replica with the lower number dials.
class ReplicaLink {
 public:
  ReplicaLink(ReplicaId self, ReplicaId peer, Transport& transport, const LogStorage& storage,
              const replica_message::Standing& standing);

  ReplicaId peer() const { return peer_; }
  bool owns(ConnectionId connection) const { return link_.owns(connection); }
  bool connected() const { return link_.connected(); }
  bool peer_has_room() const { return session_.peer_has_room; }
  bool peer_would_lead() const { return session_.peer_would_lead; }
  bool has_credit() const;
  bool needs_keepalive(Micros now) const;

  void on_connected(ConnectionId connection, Micros now);
  void on_closed(Micros now);
  // The messages that these bytes complete. Closes the connection on malformed ones.
  std::vector<replica_message::Message> receive(ByteView bytes, Micros now);
  // Dropped if there is no connection.
  void send(replica_message::Body body, Micros now);
  // Dials, and closes a silent connection.
  void maintain(Micros now);
  void close(Micros now);

 private:
  struct Session {
    bool peer_has_room = false;
    bool peer_would_lead = false;
    std::uint64_t bulk_sent_bytes = 0;
    std::uint64_t bulk_credited_bytes = 0;
    std::uint64_t bulk_received_bytes = 0;
    std::uint64_t bulk_taken_bytes = 0;
  };

  ReplicaId peer_;
  PeerLink link_;
  const LogStorage& storage_;
  const replica_message::Standing& standing_;
  Session session_;
};

}  // namespace grove
