#pragma once

#include <map>

#include "protocol/relay/lane.h"

namespace grove {

// Partials that went over a link which was then lost. Each may be in the log, on its way there inside a
// larger one, or gone. The leader says which once nothing of them can be on its way, and only what is gone is
// sent again, from here: the sources below never hear of it.
class InDoubt {
 public:
  struct Resolved {
    Outgoing sent;
    std::vector<RoundRange> missing;
  };

  // In both, `term` is that of the relay's present epoch.
  void add(std::uint64_t serial, NodeId lost_parent, std::uint64_t term, std::vector<Outgoing> partials);
  std::vector<Inquiry> inquiries(Ticket ticket, std::uint64_t term) const;
  // Empty for a finding that has come before. Throws MalformedInput.
  std::vector<Resolved> resolve(const Finding& finding);
  bool empty() const { return batches_.empty(); }

 private:
  struct Batch {
    Inquiry inquiry;
    std::uint64_t term = 0;
    std::vector<Outgoing> partials;
    std::vector<std::size_t> item_of;  // By partial.
  };

  std::map<std::uint64_t, Batch> batches_;
};

}  // namespace grove
