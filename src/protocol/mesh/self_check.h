#pragma once

#include <map>

#include "protocol/mesh/link_set.h"

namespace grove {

// Finds out whether this node is far slower than its neighbours: docs/dev/slow-parts.md. It does nothing
// until the node sees signs of that, or another node wants to compare itself with this one. Then it times its
// own stalls, and the answers of a few neighbours, which are its witnesses. They answer with their own times.
class SelfCheck {
 public:
  SelfCheck(NodeId self, Transport& transport, LinkSet& links)
      : self_(self), transport_(transport), links_(links) {}

  // Before the link's channel gets the bytes.
  void on_bytes(MeshLink& link, Micros now);
  void on_check(MeshLink& link, const Check& check, Micros now);
  void on_answer(const MeshLink& link, const CheckAnswer& answer, Micros now);
  // Measures for the next few seconds, for the sake of another node's comparison.
  void take_part(Micros now);
  // Returns when it is next due. The relays that are passed over would make poor witnesses.
  Micros tend(const RoundSet& passed_over, Micros now);

  // The last few seconds were slow, which is too short for a verdict.
  bool is_suspect() const { return slow_seconds_ >= 2; }
  // These two are nothing unless it is measuring.
  std::optional<Delays> stalls() const;
  std::optional<Delays> waits(std::optional<LinkId> left_out = std::nullopt) const;
  // A relay's verdict on itself. A replica compares itself with the other replicas instead.
  const std::optional<Complaint>& complaint() const { return complaint_; }
  // Its sources have found no other relay.
  void set_needed(bool is_needed) { is_needed_ = is_needed; }

 private:
  struct Witness {
    ConnectionId asked_on = 0;
    Micros ask_at = 0;
    Micros waits_since = never;  // For the answer to a check, with nothing heard.
    Micros stalled_before = 0;   // The total of this node's stalls at that time.
    Micros longest_wait = 0;     // In this second.
    RecentDelays waits;
    bool votes = false;  // Its link is quick enough for a lost packet to show, and it is not gone.
    CheckAnswer answer;
    Micros answered_at = 0;
  };

  static Micros usual_wait(const MeshLink& link);
  bool is_running() const { return tick_at_ != never; }
  Micros stalled(Micros now) const { return stalled_ + std::max<Micros>(now - tick_at_, 0); }
  void note_sign(const MeshLink& link, Micros now);
  void start(Micros now);
  void choose_witnesses(const RoundSet& passed_over, Micros now);
  void ask(MeshLink& link, Witness& witness, Micros now);
  void note_wait(const MeshLink& link, Witness& witness, Micros now) const;
  void end_wait(const MeshLink& link, Micros now);
  bool end_second(Micros now);
  std::optional<Delays> witnesses_delays(std::optional<Delays> CheckAnswer::* kind, Micros now) const;
  void judge(Micros now);
  bool is_in_vain(Micros now) const;

  NodeId self_;
  Transport& transport_;
  LinkSet& links_;

  Micros sign_at_ = never;
  Micros suspects_since_ = never;
  std::optional<LinkId> late_link_;  // If an answer on it began the suspicion.
  // After suspicions that came to nothing. On a busy machine, measuring would otherwise add to the cause.
  Backoff rest_{second, 30 * second, 20 * second};
  Micros takes_part_until_ = 0;
  unsigned slow_seconds_ = 0;
  Micros slow_at_ = 0;
  std::optional<Complaint> complaint_;
  bool is_needed_ = false;

  // While it measures.
  Micros tick_at_ = never;
  Micros second_began_ = 0;
  Micros processor_time_ = 0;  // When the second began.
  Micros excused_until_ = 0;   // Until then, recent stalls may be its own work.
  Micros stalled_ = 0;
  Micros longest_stall_ = 0;  // In this second.
  RecentDelays stalls_;
  std::map<LinkId, Witness> witnesses_;
};

}  // namespace grove
