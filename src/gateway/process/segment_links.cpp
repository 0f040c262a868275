#include "gateway/process/segment_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/deploy/node_address.h"

namespace grove::gateway {
namespace {

// Each look fetches the whole campus, so they get rarer in a long outage.
constexpr Micros shortest_look_gap = 5 * second;
constexpr Micros longest_look_gap = 60 * second;
constexpr Micros address_patience = 5 * second;

}  // namespace

SegmentLinks::Link::Link(SegmentLinks& links, SegmentId segment, SegmentId id, const Campus& campus,
                         Host& host)
    : links(links),
      intake(links.intake_),
      segment(segment),
      id(id),
      name(campus.segments[id].name),
      relays(campus.segments[id].relays),
      mbps(campus.segments[id].mbps),
      transport(links.loop_, source_network_in(campus, id, links.deployment_)),
      uplink(segment, id, campus, host, transport) {
  transport.on_note([this, last = std::string()](std::string_view line) mutable {
    if (std::exchange(last, line) != line) spdlog::warn("{}: {}", name, line);
  });
  transport.drive(*this);
}

Micros SegmentLinks::Link::poll(Micros now) {
  const Micros wake = exchange(now);
  return std::min({wake, uplink.transmit(now), look_for_edit(now), try_other_addresses(now)});
}

// Between its turns a link only sends what the last turn has passed, and takes the verdicts of that.
Micros SegmentLinks::Link::exchange(Micros now) {
  const bool has_turn = now >= passes_rounds_at;
  if (!has_turn && !uplink.awaits_write() && !uplink.has_verdicts()) return passes_rounds_at;
  if (has_turn) passes_rounds_at = links.pace_.next_turn(links.links_.size(), now);
  const bool is_paced = passes_rounds_at > now;
  return intake.with_host([&](Host&) {
    const Micros due = uplink.exchange(Intake::now(), has_turn);
    links.wakes_.set_resting(segment, is_paced && !uplink.awaits_write());
    return is_paced ? passes_rounds_at : due;
  });
}

void SegmentLinks::Link::set_network(NetworkSettings network, const Campus& campus) {
  std::optional<NetworkSettings> stated =
      links.deployment_.is_lab() ? std::nullopt : with_stated_addresses(network, campus);
  networks = {std::move(network)};
  if (stated) networks.push_back(std::move(*stated));
  transport.reconfigure(networks[turn % networks.size()]);
}

void SegmentLinks::Link::read_network_again() try {
  set_network(source_network_in(*links.campus_, id, links.deployment_), *links.campus_);
} catch (const UserError& error) {
  spdlog::warn("{}: {}", name, error.what());
}

// A relay is at its old address until its bundle is installed. A gateway that is leaving the segment never
// gets settings with the new one.
Micros SegmentLinks::Link::try_other_addresses(Micros now) {
  if (networks.size() < 2 || !uplink.awaits_relay()) return next_turn = never;
  if (next_turn == never) next_turn = now + address_patience;
  if (now < next_turn) return next_turn;
  try {
    transport.reconfigure(networks[++turn % networks.size()]);
  } catch (const UserError& error) {
    spdlog::warn("{}: {}", name, error.what());
  }
  return next_turn = now + address_patience;
}

// News of an edit comes through a relay, unless the edit has taken the segment from all that it knows.
Micros SegmentLinks::Link::look_for_edit(Micros now) {
  if (!uplink.awaits_relay()) return next_look = unserved_since = never;
  unserved_since = std::min(unserved_since, now);
  if (now >= next_look) {
    links.request_campus_();
    if (links.deployment_.is_lab()) read_network_again();  // It may have resumed on other ports.
    next_look = never;
  }
  if (next_look == never)
    next_look = now + std::clamp((now - unserved_since) / 2, shortest_look_gap, longest_look_gap);
  return next_look;
}

void SegmentLinks::follow_host() {
  std::map<SegmentId, SegmentId> ways;
  Host& host = *intake_.with_host([&](Host& own) {
    campus_ = own.campus();
    for (const SegmentId segment : own.segments()) ways[segment] = own.way_to(segment);
    return &own;
  });
  const Campus& campus = *campus_;
  std::erase_if(links_, [&](const auto& entry) {
    const auto& [segment, link] = entry;
    return !ways.contains(segment) || ways.at(segment) != link.id ||
           campus.segments[link.id].relays != link.relays || campus.segments[link.id].mbps != link.mbps;
  });
  std::exception_ptr failure;
  for (const auto& [segment, id] : ways) {
    try {
      Link& link = links_.try_emplace(segment, *this, segment, id, campus, host).first->second;
      link.set_network(source_network_in(campus, id, deployment_), campus);
      link.transport.wake();
    } catch (const UserError&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

void SegmentLinks::wake(SegmentId segment) {
  if (const auto link = links_.find(segment); link != links_.end()) link->second.transport.wake();
}

void SegmentLinks::review_pace(Micros now) {
  if (const std::optional<double> use = use_.take(now)) pace_.note_use(*use);
}

void SegmentLinks::tell_troubles(const std::vector<Trouble>& troubles) {
  std::vector<Trouble> untold = troubles;
  for (auto& [segment, link] : links_) {
    if (!link.uplink.tell_troubles(untold)) continue;
    untold.clear();
    link.transport.wake();
  }
}

}  // namespace grove::gateway
