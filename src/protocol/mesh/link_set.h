#pragma once

#include <deque>
#include <optional>

#include "base/backoff.h"
#include "model/moments/partial_codec.h"
#include "protocol/mesh/link_meter.h"
#include "protocol/mesh/link_state.h"
#include "protocol/mesh/neighbour.h"
#include "protocol/tuning.h"

namespace grove {

using LinkId = std::uint32_t;

// Some records or readings, and what they took once coded.
struct CodedItems {
  std::uint64_t items = 0;
  std::uint64_t bytes = 0;
};

// A neighbour and the present connection to it.
struct MeshLink {
  MeshLink(LinkId link_id, Neighbour far_end)
      : id(link_id), neighbour(std::move(far_end)), meter(neighbour.mbps) {}

  bool to_collector() const { return neighbour.id == collector_node; }
  bool responsive(Micros now) { return channel && !channel->silent(now); }

  LinkId id;
  Neighbour neighbour;
  LinkMeter meter;
  std::optional<Channel> channel;
  PartialEncoder encoder{CoverMemory::of_link};
  PartialDecoder decoder{CoverMemory::of_link};
  CodedItems records_sent;  // Since the use of the link was last sampled.

  LinkState state;
  std::uint32_t resets_unanswered = 0;  // While there are any, what arrives is of a session that has ended.
  Epoch peer_epoch;                     // What arrives belongs to this epoch.
  Micros ask_at = 0;                    // Its turn in the survey.
  bool has_alarmed = false;             // Since the neighbour was last surveyed.
  bool is_unasked = false;              // This epoch's survey has left it as it was.
  Micros twin_seen_at = never;
  Micros heard_at = 0;     // On any connection.
  Micros complain_at = 0;  // When the neighbour's complaint is next passed on.

  bool removed = false;
  ConnectionId dialling = 0;
  Backoff redial{shortest_dial_gap, longest_dial_gap, 4 * longest_dial_gap};
  Micros challenged_at = never;  // When a second connection was last turned away.
};

// Keeps one connection to each neighbour. Links keep their id and address for the life of the set.
class LinkSet {
 public:
  LinkSet(NodeId self, Transport& transport) : self_(self), transport_(transport) {}

  // Links to neighbours that are gone are disconnected. One whose rate has changed goes on at the new rate.
  void set_neighbours(const std::vector<Neighbour>& neighbours, Micros now);
  // The link that has just got a new connection. Null, and the connection closed, for a stranger,
  // and while the old one still answers: that is a restart which has yet to show, or a twin.
  MeshLink* on_connected(ConnectionId connection, const Peer& peer, Micros now);
  MeshLink* find(ConnectionId connection);
  void disconnect(MeshLink& link, Micros now);
  // Dials if it is time. Returns when it next will be.
  Micros redial(MeshLink& link, Micros now);

  MeshLink& operator[](LinkId id) { return links_[id]; }
  std::size_t size() const { return links_.size(); }
  auto begin() { return links_.begin(); }
  auto end() { return links_.end(); }

 private:
  NodeId self_;
  Transport& transport_;
  std::deque<MeshLink> links_;
};

}  // namespace grove
