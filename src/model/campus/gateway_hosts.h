#pragma once

#include <unordered_map>

#include "model/campus/patterns.h"

namespace grove {

// Of HOST, HOST:PORT, [IPV6] or [IPV6]:PORT.
std::string_view host_in(std::string_view address);
// Whether every machine takes it for itself.
bool names_loopback(std::string_view host);
// As far as their spelling shows.
bool name_one_machine(std::string_view one, std::string_view other);

// Picks a reserve, which keeps the second copy of the journal, for each gateway that has only a "host". The
// campus and the index must outlive it.
class ReserveChoice {
 public:
  ReserveChoice(const Campus& campus, const SegmentIndex& index);

  // The first other machine of its segments' relays that is sure to be at its site. Empty if there is none.
  std::string_view reserve_of(const GatewayEntry& gateway) const;
  // Those that it names, and then any reserve.
  std::vector<std::string_view> hosts_of(const GatewayEntry& gateway) const;

 private:
  std::vector<std::string_view> relay_machines(const GatewayEntry& gateway, double least_mbps) const;

  const Campus& campus_;
  const SegmentIndex& index_;
  std::set<std::string_view> replica_machines_;
  // The named hosts of the gateways that send through a machine's relays.
  std::unordered_map<std::string_view, std::set<std::string_view>> senders_;
  // Those of the first relays of segments that no gateway of the campus has.
  std::set<std::string_view> homes_of_others_;
};

}  // namespace grove
