#include "clients/gateway/segment_links.h"

#include <spdlog/spdlog.h>

#include <random>

namespace grove::gateway {

SegmentLinks::Link::Link(SegmentLinks& owner, SegmentId id, const Segment& segment)
    : links(owner),
      name(segment.name),
      relays(segment.relays),
      mbps(segment.mbps),
      transport(links.loop_, links.deployment_.source_network(name)),
      uplink(id, links.intake_.admission(), links, transport) {
  transport.on_note([this, last = std::string()](std::string_view line) mutable {
    if (std::exchange(last, line) != line) spdlog::warn("{}: {}", name, line);
  });
  transport.drive(*this);
}

Micros SegmentLinks::Link::poll(Micros now) {
  if (now < next_turn) {
    const Micros wake = uplink.transmit(now);
    return wake > now ? std::min(wake, next_turn) : next_turn;
  }
  // All links take their turns together, so that their rows merge.
  if (const Micros period = links.turn_period(now); period > 0) next_turn = now - now % period + period;
  const Micros wake = links.intake_.with_admission([&](Admission&) { return uplink.exchange(now); });
  return std::min(wake, uplink.transmit(now));
}

// A frame costs the same for one round as for ten. A gateway that is short of processors therefore passes its
// rows less often, and has that time for its senders.
Micros SegmentLinks::turn_period(Micros now) {
  constexpr Micros for_each_link = 200;
  constexpr Micros longest = 100 * millisecond;
  return processors_.is_full(now) ? std::min(static_cast<Micros>(links_.size()) * for_each_link, longest) : 0;
}

void SegmentLinks::follow_admission() {
  const std::map<SegmentId, Segment> needed = intake_.with_admission([](Admission& admission) {
    std::map<SegmentId, Segment> segments;
    for (const auto& [id, duty] : admission.duties()) {
      if (admission.is_wanted(id) || admission.spool.find(id) != nullptr)
        segments[id] = admission.campus().segments[id];
    }
    return segments;
  });
  std::erase_if(links_, [&](const auto& entry) {
    const auto segment = needed.find(entry.first);
    return segment == needed.end() || segment->second.relays != entry.second.relays ||
           segment->second.mbps != entry.second.mbps;
  });
  std::exception_ptr failure;
  for (const auto& [id, segment] : needed) {
    try {
      const auto [link, is_new] = links_.try_emplace(id, *this, id, segment);
      if (!is_new) link->second.transport.reconfigure(deployment_.source_network(segment.name));
      link->second.transport.wake();
    } catch (const UserError&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

void SegmentLinks::wake(const std::vector<SegmentId>& segments) {
  for (const SegmentId segment : segments) {
    if (const auto link = links_.find(segment); link != links_.end()) link->second.transport.wake();
  }
}

void SegmentLinks::wake_all() {
  for (auto& [segment, link] : links_) link.transport.wake();
}

void SegmentLinks::tell_troubles(const std::vector<Trouble>& troubles) {
  for (auto& [segment, link] : links_) {
    if (link.uplink.tell_troubles(troubles)) return link.transport.wake();
  }
}

std::uint64_t SegmentLinks::new_token() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 62)(random);
}

void SegmentLinks::note(SegmentId segment, const std::string& text) {
  spdlog::info("{}: {}", links_.at(segment).name, text);
}

}  // namespace grove::gateway
