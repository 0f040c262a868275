#include "protocol/mesh/routes.h"

namespace grove {

// A relay that has moved may still be on its old branch's books. Only the node where the two branches meet
// knows better, so it believes in no unasked relay that it has not had on that link.
RoundSet Routes::on_surveyed(const RoundSet& answered, LinkSet& links) {
  RoundSet unasked;
  for (const auto& [link, relays] : std::exchange(routes_, {})) {
    const auto echo = echoes_.find(link);
    if (echo == echoes_.end() && !(links[link].is_unasked && links[link].state.is_member())) continue;
    RoundSet& kept = routes_[link] = difference(relays, answered);
    if (echo != echoes_.end()) kept = intersection(kept, echo->second.unasked);
    unasked.add_all(kept);
  }
  for (const auto& [link, below] : std::exchange(echoes_, {})) routes_[link].add_all(below.answered);
  return unasked;
}

std::optional<LinkId> Routes::link_to(NodeId relay) const {
  for (const auto& [link, below] : echoes_) {
    if (below.answered.contains(relay)) return link;
  }
  for (const auto& [link, relays] : routes_) {
    if (relays.contains(relay)) return link;
  }
  return std::nullopt;
}

bool Routes::leads_to_any(LinkId link, const RoundSet& relays) const {
  const auto found = routes_.find(link);
  return found != routes_.end() && std::ranges::any_of(found->second.ranges(), [&](RoundRange range) {
           return relays.overlaps(range);
         });
}

}  // namespace grove
