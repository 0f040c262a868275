#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/machine.h"
#include "model/campus/campus.h"

namespace grove::admin {

// A process: a relay in service or a replica.
struct Member {
  std::string name;
  Peer peer;
  NodeId node = collector_node;
  unsigned replica = 0;  // From 1, or 0 for a relay.
};

// A link, a segment, or the way from one replica to another. One end dials and the other listens. All the
// replicas listen behind a link of the collector, and all of a segment's relays behind the segment.
struct Wire {
  std::string key;  // The same in every version of the campus.
  Peer dialler;
  std::vector<Peer> listeners;
  std::string far_name;  // The node at the listening end, or a segment's home.
  double mbps = 0;       // 0 between replicas, whose traffic is outside the flow model.
};

// A campus as processes and the wires between them.
class Topology {
 public:
  Topology(Campus campus, unsigned replica_count);

  const Campus& campus() const { return campus_; }
  unsigned replica_count() const { return replica_count_; }
  const std::vector<Member>& members() const { return members_; }  // Replicas first, then by id.
  const Member& member(const Peer& peer) const { return members_[member_index_.at(peer)]; }
  // Whether a member was added, or is a relay that may have come back from retirement.
  bool is_new_since(const Topology& earlier, const Peer& peer) const;
  // The members, and the sources of the segments in service.
  std::vector<Peer> key_holders() const;
  std::uint32_t key_generation(const Peer& peer) const;
  const std::vector<Wire>& wires() const { return wires_; }

 private:
  void add_members();
  void add_wires();
  std::vector<Peer> peers_at(NodeId node) const;

  Campus campus_;
  unsigned replica_count_;
  std::vector<Member> members_;
  std::map<Peer, std::size_t> member_index_;
  std::vector<Wire> wires_;
  std::map<Peer, std::uint32_t> key_generations_;
};

std::string replica_name(const Campus& campus, unsigned number);
inline Peer replica_peer(unsigned number) { return {Peer::Role::replica, std::to_string(number)}; }
inline Peer source_peer(const Segment& segment) { return {Peer::Role::source, segment.name}; }

}  // namespace grove::admin
