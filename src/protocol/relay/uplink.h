#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "protocol/relay/spare_capacity.h"
#include "protocol/relay/tree_merger.h"

namespace grove {

// One tree at one relay, and where it leads.
struct Branch {
  TreeId tree = 0;
  TreeMerger merger;
  std::optional<NodeId> parent;  // Nothing until orders have named the tree.
  TreeId leads_into = 0;         // The tree itself, unless that is of an old plan and has lost its way up.
  std::optional<Round> told_mark;
  LoneLane alone;
};

// The sending end of one link's session. It shares the link between trees and lanes, and keeps each partial
// until its ack, in case the link is lost.
class Uplink {
 public:
  // Nothing if the parent is not to wait for the branch.
  using MarkOf = std::function<std::optional<Round>(const Branch&)>;

  std::vector<Branch*> branches;
  // The parent may have to hold all that it has not acked, so this is the link's share of its memory.
  std::size_t max_unacked_bytes = 0;

  // Returns when to call it again.
  Micros send(MeshLink& link, const Credit& credit, const MarkOf& mark_of, Micros now);
  // What could not be sent, since two parts of a round shared a sensor.
  std::vector<Share> take_spoiled() { return std::exchange(spoiled_, {}); }

  // Throws MalformedInput.
  void on_ack(const Ack& ack, const std::function<void(Outgoing sent, const RoundSet& refused)>& on_answer);
  bool awaits_ack() const { return !unacked_.empty(); }
  // Returns the partials that have no ack.
  std::vector<Outgoing> end_session();

 private:
  std::size_t parents_room() const { return max_unacked_bytes - std::min(max_unacked_bytes, unacked_bytes_); }
  bool can_send(const Channel& channel, Micros now) const {
    return parents_room() > 0 && channel.room(now) > 0;
  }
  Branch* oldest_ready(bool aside) const;
  void send_alone(MeshLink& link, bool is_loaded, Micros now);
  void send_in_step(MeshLink& link, const Credit& credit, Micros now);
  void send_aside(MeshLink& link, bool is_loaded, Micros until, Micros now);
  void send_merged(MeshLink& link, Branch& branch, bool aside, std::size_t max_bytes, bool is_loaded,
                   Micros now);
  void send_partial(MeshLink& link, Outgoing outgoing, bool is_loaded, Micros now);
  void measure_queues(bool was_idle, Micros now);
  void send_marks(MeshLink& link, const Credit& credit, const MarkOf& mark_of, Micros now);

  std::deque<std::optional<Outgoing>> unacked_;
  std::uint64_t first_unacked_ = 0;
  std::size_t unacked_bytes_ = 0;
  std::vector<Share> spoiled_;
  SpareCapacity spare_;
  StandingQueue queue_;
  Micros aside_waits_since_ = never;
  Micros next_batch_ = 0;
  std::int64_t owed_aside_ = 0;  // In bytes.
};

}  // namespace grove
