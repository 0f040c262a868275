// A leader that is about to stop passes the lead on, so that the log waits for no timeout.

#include "protocol/consensus/consensus.h"

namespace grove {

void Consensus::hand_over(std::vector<ReplicaId> heirs, Micros now) {
  if (leads() && !handover_ && !heirs.empty())
    handover_ = {std::move(heirs), now + election_timeout(), false};
}

// It stays until it has heard its successor, which may need its vote.
void Consensus::tend_handover() {
  if (!handover_) return;
  const auto is_heir = [&](const Member& member) {
    return member.link.connected() && std::ranges::count(handover_->heirs, member.link.peer()) > 0;
  };
  const bool has_successor = !leads() && tenure_.leader != 0;
  if (has_successor || now_ >= handover_->deadline || std::ranges::none_of(members_, is_heir))
    return handover_.reset();
  // Once all is applied, the answers are on their way to the relays, and nothing is left in doubt. But a
  // leader that is outdone may be so because that takes it long.
  const LogIndex last = storage_.last().index;
  if (!leads() || handover_->is_told || (applied_index() < last && !is_outdone_)) return;
  const auto heir = std::ranges::find_if(
      members_, [&](const Member& member) { return is_heir(member) && member.feed->stored_index() == last; });
  if (heir == members_.end()) return;
  heir->link.send(replica_message::TakeOver{}, now_);
  handover_->is_told = true;
}

// The pre-vote only protects a leader that works, and the others would refuse it for this one's sake. So the
// leader's word stands in for their answers. The vote itself is held as always.
void Consensus::handle(Member& from, const replica_message::TakeOver& /*take_over*/) {
  if (tenure_.leader != from.link.peer() || stands_last()) return;
  campaign();
  for (Member& member : members_) handle(member, replica_message::Vote{.pre_vote = true, .granted = true});
}

}  // namespace grove
