// A leader passes the lead on in order, so that the log waits for no timeout.

#include <fmt/format.h>

#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

// A handover that fails holds the log up for an election's timeout.
constexpr Micros gap_between_offers = 5 * second;

}  // namespace

void Consensus::hand_over(std::vector<ReplicaId> heirs, Micros now) {
  if (leads() && !handover_ && !heirs.empty())
    handover_ = {std::move(heirs), now + election_timeout(), false};
}

bool Consensus::pass_lead_to(ReplicaId heir, Micros now) {
  if (leading_term() == 0) return false;
  if (heir == 0 || !membership_.has(heir)) throw UserError(fmt::format("there is no replica {}", heir));
  if (!membership_.prefers_as_leader(heir)) {
    throw UserError(
        fmt::format("replica {} is {}", heir,
                    membership_.keeps_from_leading(heir) ? "kept from leading" : "joining or leaving"));
  }
  if (heir == settings_.id) return true;
  if (handover_ || !find_peer(heir)->link.peer_would_lead()) return false;
  hand_over({heir}, now);
  return true;
}

// Until a preferred replica has caught up, this one goes on, since it may be the only one that can.
void Consensus::leave_lead_to_preferred() {
  if (membership_.prefers_as_leader(settings_.id) || leading_term() == 0 || now_ < tenure_.next_offer_of_lead)
    return;
  const LogIndex needed = std::max(tenure_.opening_index, membership_.since.index);
  std::vector<ReplicaId> heirs;
  for (const Member& member : members_) {
    const ReplicaId id = member.link.peer();
    if (membership_.prefers_as_leader(id) && member.link.peer_would_lead() && stored_by(member) >= needed)
      heirs.push_back(id);
  }
  if (!heirs.empty()) tenure_.next_offer_of_lead = now_ + gap_between_offers;
  hand_over(std::move(heirs), now_);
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
