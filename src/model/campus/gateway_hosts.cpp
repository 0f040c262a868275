#include "model/campus/gateway_hosts.h"

#include <absl/strings/match.h>

namespace grove {
namespace {

// A copy takes far more room than rows do.
constexpr double least_mbps_for_a_copy = 1;

}  // namespace

std::string_view host_in(std::string_view address) {
  if (address.starts_with('[')) return address.substr(1, address.find(']') - 1);
  return address.substr(0, address.find(':'));
}

bool names_loopback(std::string_view host) {
  return absl::EqualsIgnoreCase(std::string(host.substr(0, host.find('.'))), "localhost") || host == "::1" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos);
}

bool name_one_machine(std::string_view one, std::string_view other) {
  if (one.size() > other.size()) std::swap(one, other);
  // The longer may have a domain.
  return absl::StartsWithIgnoreCase(std::string(other) + '.', std::string(one) + '.');
}

ReserveChoice::ReserveChoice(const Campus& campus, const SegmentIndex& index)
    : campus_(campus), index_(index) {
  if (campus.gateways.empty() || campus.is_slice()) return;
  const std::string& collector = campus.nodes[collector_node].name;
  for (auto next = campus.addresses.lower_bound(collector);
       next != campus.addresses.end() && next->first.starts_with(collector); ++next) {
    if (next->first.find_first_not_of("-0123456789", collector.size()) == std::string::npos)
      replica_machines_.insert(host_in(next->second));
  }
  std::set<SegmentId> served;
  for (const GatewayEntry& gateway : campus.gateways) {
    served.merge(index.matching(gateway.segments));
    for (const std::string_view machine : relay_machines(gateway, 0))
      senders_[machine].insert(gateway.named_hosts().begin(), gateway.named_hosts().end());
  }
  campus.segments.for_each([&](SegmentId id, const Segment& segment) {
    if (served.contains(id) || segment.relays.empty()) return;
    const auto stated = campus.addresses.find(campus.nodes[segment.relays.front()].name);
    if (stated != campus.addresses.end()) homes_of_others_.insert(host_in(stated->second));
  });
}

std::vector<std::string_view> ReserveChoice::relay_machines(const GatewayEntry& gateway,
                                                            double least_mbps) const {
  std::vector<std::string_view> machines;
  for (const SegmentId id : index_.matching(gateway.segments)) {
    if (campus_.segments[id].mbps < least_mbps) continue;
    for (const NodeId relay : campus_.segments[id].relays) {
      const auto stated = campus_.addresses.find(campus_.nodes[relay].name);
      if (stated != campus_.addresses.end()) machines.push_back(host_in(stated->second));
    }
  }
  return machines;
}

std::string_view ReserveChoice::reserve_of(const GatewayEntry& gateway) const {
  // A slice does not show which relays other sites use.
  if (!gateway.hosts.empty() || campus_.is_slice()) return {};
  const std::vector<std::string_view> machines = relay_machines(gateway, least_mbps_for_a_copy);
  // With a copy beyond the uplink, an outage of that would stop the gateway. A relay that others use may be
  // theirs, and the next building looks just like the next floor.
  const auto is_near = [&](std::string_view machine) {
    return !name_one_machine(machine, gateway.host) && !homes_of_others_.contains(machine) &&
           names_loopback(machine) == names_loopback(gateway.host) &&
           (!replica_machines_.contains(machine) || replica_machines_.contains(gateway.host)) &&
           std::ranges::all_of(senders_.at(machine),
                               [&](std::string_view host) { return host == gateway.host; });
  };
  const auto found = std::ranges::find_if(machines, is_near);
  return found == machines.end() ? std::string_view() : *found;
}

std::vector<std::string_view> ReserveChoice::hosts_of(const GatewayEntry& gateway) const {
  std::vector<std::string_view> hosts(gateway.named_hosts().begin(), gateway.named_hosts().end());
  if (const std::string_view reserve = reserve_of(gateway); !reserve.empty()) hosts.push_back(reserve);
  return hosts;
}

}  // namespace grove
