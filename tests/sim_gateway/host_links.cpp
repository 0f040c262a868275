#include "sim_gateway/host_links.h"

namespace grove::sim {

HostLinks::Link::Link(HostLinks& links, SegmentId segment, Host& host)
    : machine(links.machine_),
      cable(host),
      uplink(segment, segment, *links.host_.campus(), links.host_, cable) {
  cable.drive(*this);
  cable.set_cut(machine.is_uplink_cut());
}

Micros HostLinks::Link::poll(Micros now) {
  const Micros wake = uplink.exchange(machine.now());
  return std::min(wake, uplink.transmit(now));
}

void HostLinks::follow_host() {
  std::erase_if(links_, [&](const auto& each) {
    if (!host_.segments().contains(each.first)) each.second.cable.host.crash(true);
    return !each.second.cable.host.up();
  });
  Network& network = machine_.scene.world.network;
  for (const SegmentId id : host_.segments()) {
    // A link needs its segment's name, and a host's campus can be older than its journal's.
    if (!links_.contains(id) && !host_.campus()->segments[id].is_foreign())
      links_.try_emplace(id, *this, id,
                         network.add_host({Peer::Role::source, host_.campus()->segments[id].name}));
  }
}

void HostLinks::follow_cut() {
  for (auto& [segment, link] : links_) link.cable.set_cut(machine_.is_uplink_cut());
}

void HostLinks::wake(SegmentId segment) {
  if (const auto link = links_.find(segment); link != links_.end()) link->second.cable.host.wake();
}

void HostLinks::show_life() {
  for (auto& [segment, link] : links_) {
    if (link.uplink.tell_troubles({})) link.cable.host.wake();
  }
}

void HostLinks::set_paused(bool is_paused) {
  for (auto& [segment, link] : links_) link.cable.host.set_paused(is_paused);
}

void HostLinks::hang_up(bool peers_notice) {
  for (auto& [segment, link] : links_) link.cable.host.crash(peers_notice);
}

}  // namespace grove::sim
