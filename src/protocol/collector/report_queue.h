#pragma once

#include <deque>
#include <map>

#include "protocol/wire/messages.h"

namespace grove {

// The gateways' reports that wait at the leader. A slow answer makes thousands of gateways ask again, so it
// keeps one for each asker, and gives each entry of the log only a few. The leader then goes on reading its
// links and saving readings however many ask: journal/a-million-on-real-machines.md.
class ReportQueue {
 public:
  static constexpr std::size_t most_per_entry = 128;

  // It takes the place of its asker's last one, and is dropped if that is the newer.
  void add(GatewayRequest request);
  // The oldest first.
  std::vector<GatewayRequest> take_for_entry();
  std::size_t size() const { return waiting_.size(); }

 private:
  // The line of a report on seats. A host changes its line every second while it has no answer, so its own
  // reports go by its name and its proposal, which nobody else can guess.
  using Asker = std::tuple<NodeId, std::uint32_t, std::uint64_t, std::optional<journal::HostName>>;
  static Asker asker_of(const GatewayRequest& request);

  std::deque<GatewayRequest> waiting_;
  std::map<Asker, GatewayRequest*> places_;
};

}  // namespace grove
