#pragma once

#include <set>
#include <unordered_map>

#include "model/campus/campus.h"
#include "protocol/mesh/mesh.h"

namespace grove {

// Knows when nothing that somebody sent can still be on its way to the log.
//
// Until then nothing of it may be sent again, and its lease may not end: the first copy may have been merged
// with other sources' readings, which would be refused with it. Safety does not rest on this, since the
// ledger takes no cell twice. A mistake here costs all those sources a few round trips.
//
// What went into a relay that is gone is either lost, or in that relay's neighbours. Those have closed their
// links to it, and say so in their echoes until all that they took is committed. A relay that is still there
// answers for a lease itself.
class Barrier {
 public:
  explicit Barrier(Mesh& mesh) : mesh_(mesh) {}

  void on_restart() { places_.clear(); }
  void on_surveyed(const Campus& campus);
  void on_drained(const Drained& drained);
  void on_recalled(const Recalled& recalled);
  void on_granted(std::uint64_t token, NodeId relay) { places_[token] = {{relay}}; }
  // For a lease of an earlier leader. The log does not say which of its segment's relays has it.
  void presume_granted(std::uint64_t token, const std::vector<NodeId>& relays);
  void on_ended(std::uint64_t token) { places_.erase(token); }

  // For what `sender` sent over its lost link to `parent`.
  bool has_passed(NodeId sender, NodeId parent);
  // For what was sent under a lease, which is recalled from its relay unless that is `asker`.
  bool has_passed(std::uint64_t token, std::optional<NodeId> asker, Micros now);

 private:
  struct Place {
    enum class Recall : std::uint8_t { none, sent, answered };
    NodeId relay = 0;
    Recall recall = Recall::none;
  };

  bool is_reached(NodeId relay) const { return reached_.contains(relay); }
  bool has_lost_all(NodeId relay) const {
    return lost_all_.contains(relay) || !is_reached(relay) || mesh_.findings().without_orders.contains(relay);
  }
  bool has_passed(Place& place, std::uint64_t token, std::optional<NodeId> asker, Micros now);
  bool has_missed(NodeId relay, NodeId neighbour) const;
  bool is_draining_from(NodeId relay) const;

  Mesh& mesh_;
  RoundSet reached_;
  // By token: where each lease was last granted, or may have been.
  std::unordered_map<std::uint64_t, std::vector<Place>> places_;
  std::multiset<std::pair<NodeId, NodeId>> draining_;  // Whose data, and which relay has it.
  std::set<NodeId> lost_all_;                          // Of those whose data is draining.
  std::vector<NodeId> region_of_;  // By node. Relays that are gone and were neighbours share one.
};

}  // namespace grove
