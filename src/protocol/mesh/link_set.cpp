#include "protocol/mesh/link_set.h"

namespace grove {
namespace {

constexpr std::size_t max_frame_bytes = std::size_t{48} << 20;

}  // namespace

void LinkSet::set_neighbours(const std::vector<Neighbour>& neighbours, Micros now) {
  const auto leads_to = [](const MeshLink& link, const Neighbour& neighbour) {
    return !link.removed && link.neighbour.id == neighbour.id && link.neighbour.peer == neighbour.peer;
  };
  for (MeshLink& link : links_) {
    if (link.removed ||
        std::ranges::any_of(neighbours, [&](const Neighbour& each) { return leads_to(link, each); }))
      continue;
    disconnect(link, now);
    link.removed = true;
  }
  for (const Neighbour& neighbour : neighbours) {
    const auto link =
        std::ranges::find_if(links_, [&](const MeshLink& each) { return leads_to(each, neighbour); });
    if (link == links_.end()) {
      links_.emplace_back(static_cast<LinkId>(links_.size()), neighbour);
    } else if (link->neighbour.mbps != neighbour.mbps) {
      link->neighbour.mbps = neighbour.mbps;
      link->meter.restate(neighbour.mbps);
      if (link->channel) link->channel->restate(link->meter.pace_mbps());
    }
  }
}

MeshLink* LinkSet::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  const auto link = std::ranges::find_if(links_, [&](const MeshLink& each) {
    return !each.removed && each.neighbour.peer == peer &&
           (each.dialling == connection || each.neighbour.id > self_);
  });
  if (link == links_.end()) {
    transport_.close(connection);
    return nullptr;
  }
  if (link->responsive(now)) {
    if (link->channel->last_heard() > link->challenged_at) link->twin_seen_at = now;
    link->challenged_at = now;
    link->channel->suspect(now);
    transport_.close(connection);
    return nullptr;
  }
  link->dialling = 0;
  if (link->channel) disconnect(*link, now);
  link->channel.emplace(transport_, connection, link->meter.pace_mbps(), max_frame_bytes, now, between_nodes);
  return &*link;
}

MeshLink* LinkSet::find(ConnectionId connection) {
  const auto link = std::ranges::find_if(links_, [&](const MeshLink& each) {
    return each.channel ? each.channel->connection() == connection : each.dialling == connection;
  });
  return link == links_.end() ? nullptr : &*link;
}

void LinkSet::disconnect(MeshLink& link, Micros now) {
  if (link.channel) transport_.close(link.channel->connection());
  if (link.dialling != 0) transport_.close(link.dialling);
  link.redial.on_failure(now);
  link.dialling = 0;
  link.channel.reset();
  link.encoder = PartialEncoder(CoverMemory::of_link);
  link.decoder = PartialDecoder(CoverMemory::of_link);
  link.peer_epoch = {};
  link.has_alarmed = link.is_unasked = false;
  link.resets_unanswered = 0;
  link.challenged_at = never;
  link.meter.forget_samples();
}

Micros LinkSet::redial(MeshLink& link, Micros now) {
  if (link.removed || link.channel || link.dialling != 0 || link.neighbour.id > self_) return never;
  if (now < link.redial.until()) return link.redial.until();
  link.dialling = transport_.dial(link.neighbour.peer);
  return never;
}

}  // namespace grove
