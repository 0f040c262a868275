#pragma once

#include "protocol/collector/collector.h"
#include "protocol/collector/replica_check.h"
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

  // Call it about twice a second, tell the others the new vitals(), and poll. `is_outdone` is for other
  // reasons.
  void compare_with(std::span<const ReplicaCheck::Rival> rivals, std::size_t replica_count, TimeSpent syncs,
                    bool is_outdone, Micros now) {
    const auto [consensus, collector, log] = parts();
    SelfCheck& self_check = collector.self_check();
    syncs_.follow(syncs, now);
    vitals_ = {syncs_.figure(), self_check.stalls(), self_check.waits(), self_check.is_suspect()};
    check_.judge(vitals_, collector.linked_relays(now), rivals, replica_count, now);
    vitals_.ailment = check_.ailment();
    vitals_.is_on_probation = check_.is_on_probation(now);
    if (vitals_.ailment > Ailment::disk ||
        std::ranges::any_of(rivals, &Vitals::wants_comparison, &ReplicaCheck::Rival::vitals))
      self_check.take_part(now);
    consensus.set_outdone(is_outdone || gives_way());
    consensus.hand_over(check_.heirs(), now);
  }
  const Vitals& vitals() const { return vitals_; }
  // It is slow, and leaves the lead to healthy replicas.
  bool gives_way() const { return !check_.heirs().empty(); }
  // None unless it could lead. The healthy must not leave the lead to a slow one for its links.
  std::vector<NodeId> links_to_offer(Micros now) {
    return parts().consensus.could_lead() && !gives_way() ? parts().collector.linked_relays(now)
                                                          : std::vector<NodeId>();
  }
  // For a new process.
  void forget_vitals() { std::tie(syncs_, check_, vitals_) = std::tuple<SyncDelays, ReplicaCheck, Vitals>(); }

 private:
  Machine& owner_of(ConnectionId connection) {
    if (parts().consensus.owns(connection)) return parts().consensus;
    return parts().collector;
  }

  SyncDelays syncs_;
  ReplicaCheck check_;
  Vitals vitals_;
};

}  // namespace grove
