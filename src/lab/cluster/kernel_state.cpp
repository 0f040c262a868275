#include <fmt/format.h>

#include <algorithm>

#include "lab/cluster/kernel_links.h"

namespace grove::lab {
namespace {

// Whether a fault's word stands for the peer. No word stands for anyone.
bool names(const Topology& topology, const std::string& word, const Peer& peer) {
  if (word.empty()) return true;
  if (peer.role != Peer::Role::replica) return word == peer.name;
  return word == topology.campus().nodes[collector_node].name || word == topology.member(peer).name;
}

bool drops(const Topology& topology, const Fault& fault, const Peer& from, const Peer& to) {
  const auto between = [&](const std::string& sender, const std::string& receiver) {
    return names(topology, sender, from) && names(topology, receiver, to);
  };
  const bool outward = fault.kind == Fault::Kind::cut || fault.kind == Fault::Kind::cut_from;
  const bool inward = fault.kind == Fault::Kind::cut || fault.kind == Fault::Kind::cut_to;
  // The collector's site, cut off, still hears itself.
  const std::string& site = topology.campus().nodes[collector_node].name;
  if (fault.a == site && fault.b.empty() && from.role == to.role && to.role == Peer::Role::replica)
    return false;
  return (outward && between(fault.a, fault.b)) || (inward && between(fault.b, fault.a));
}

bool sets_rate(const Topology& topology, const Fault& fault, const Wire& wire) {
  if (fault.kind != Fault::Kind::rate || wire.mbps == 0) return false;
  if (fault.b.empty()) return wire.dialler == Peer{Peer::Role::source, fault.a};
  const auto joins = [&](const std::string& dialler, const std::string& listener) {
    return dialler == wire.dialler.name && std::ranges::any_of(wire.listeners, [&](const Peer& peer) {
             return names(topology, listener, peer);
           });
  };
  return joins(fault.a, fault.b) || joins(fault.b, fault.a);
}

// Calls visit(side, listener) for each direction of the wire that the fault cuts.
template <class Visit>
void for_each_drop(const Topology& topology, const Fault& fault, const Wire& wire, Visit visit) {
  for (const Peer& listener : wire.listeners) {
    if (drops(topology, fault, wire.dialler, listener)) visit(Side::listen, listener);
    if (drops(topology, fault, listener, wire.dialler)) visit(Side::dial, listener);
  }
}

bool touches(const Topology& topology, const Fault& fault, const Wire& wire) {
  bool cut = false;
  for_each_drop(topology, fault, wire, [&](Side, const Peer&) { cut = true; });
  return cut || sets_rate(topology, fault, wire);
}

void add_wire(KernelState& state, const Layout& layout, const Wire& wire, std::span<const Fault> faults) {
  const Topology& topology = layout.topology();
  const std::string name = layout.device(wire);
  KernelState::Device& device = state.devices[name];
  device = {{layout.address(wire, Side::dial), layout.address(wire, Side::listen)}, wire.mbps};
  for (const Fault& fault : faults) {
    if (sets_rate(topology, fault, wire)) device.mbps = fault.mbps;
    for_each_drop(topology, fault, wire, [&](Side side, const Peer& listener) {
      state.drops.emplace(side, name, layout.port(topology.member(listener)));
    });
  }
}

}  // namespace

KernelState wanted_kernel_state(const Layout& layout, std::span<const Fault> faults) {
  KernelState state;
  for (const Wire& wire : layout.topology().wires()) {
    if (layout.in_kernel(wire)) add_wire(state, layout, wire, faults);
  }
  return state;
}

void change_link_faults(const Layout& layout, std::span<const Fault> from, std::span<const Fault> to) {
  KernelState before;
  KernelState after;
  for (const Wire& wire : layout.topology().wires()) {
    const auto here = [&](const Fault& fault) { return touches(layout.topology(), fault, wire); };
    if ((std::ranges::none_of(from, here) && std::ranges::none_of(to, here)) || !layout.in_kernel(wire))
      continue;
    add_wire(before, layout, wire, from);
    add_wire(after, layout, wire, to);
  }
  change_kernel_state(layout.names(), before, after);
}

void check_link_fault(const Layout& layout, const Fault& fault) {
  const Topology& topology = layout.topology();
  if (std::ranges::any_of(topology.wires(),
                          [&](const Wire& wire) { return touches(topology, fault, wire); })) {
    return;
  }
  if (!fault.b.empty()) throw UserError(fmt::format("no link joins \"{}\" and \"{}\"", fault.a, fault.b));
  throw UserError(fmt::format("no {} is named \"{}\"",
                              fault.kind == Fault::Kind::rate ? "segment" : "node or segment", fault.a));
}

}  // namespace grove::lab
