#pragma once

#include "protocol/collector/collector.h"
#include "protocol/consensus/consensus.h"

namespace grove {

// A replica's two machines as one: the collector hears the relays, and consensus hears the other replicas.
class ReplicaMachine : public Machine {
 public:
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    if (peer.role == Peer::Role::relay) return parts().collector.on_connected(connection, peer, now);
    parts().consensus.on_connected(connection, peer, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    owner_of(connection).on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override {
    owner_of(connection).on_closed(connection, now);
  }

  // What the collector proposes goes out in the same turn.
  Micros poll(Micros now) override {
    const auto [consensus, collector, log] = parts();
    Micros consensus_due = consensus.poll(now);
    const LogIndex last_index = log.last().index;
    const LogIndex applied_index = consensus.applied_index();
    const Micros collector_due = collector.poll(now);
    if (log.last().index != last_index) consensus_due = consensus.poll(now);
    return consensus.applied_index() == applied_index ? std::min(consensus_due, collector_due) : now;
  }

 protected:
  struct Parts {
    Consensus& consensus;
    Collector& collector;
    const LogStorage& log;
  };
  virtual Parts parts() = 0;

 private:
  Machine& owner_of(ConnectionId connection) {
    if (parts().consensus.owns(connection)) return parts().consensus;
    return parts().collector;
  }
};

}  // namespace grove
