#pragma once

#include <map>
#include <optional>

#include "protocol/mesh/link_set.h"

namespace grove {

// Which relays lie below each of a node's links in the control tree. The last survey's routes stay in use
// until this one's are whole.
class Routes {
 public:
  void on_survey() { echoes_.clear(); }
  void on_echo(LinkId link, const Echo& echo) {
    echoes_[link] = {echo.members, echo.local ? echo.local->unasked : RoundSet()};
  }
  // The neighbour is no child any more.
  void forget(LinkId link) { routes_.erase(link); }
  // Returns the relays below that were not asked. Those that have `answered` are where their echoes say.
  RoundSet on_surveyed(const RoundSet& answered, LinkSet& links);

  std::optional<LinkId> link_to(NodeId relay) const;
  bool leads_to_any(LinkId link, const RoundSet& relays) const;
  bool leads_down(LinkId link) const { return routes_.contains(link) || echoes_.contains(link); }

 private:
  struct Below {
    RoundSet answered;
    RoundSet unasked;
  };

  std::map<LinkId, RoundSet> routes_;
  std::map<LinkId, Below> echoes_;
};

}  // namespace grove
