#include "clients/gateway/segment_links.h"

#include <spdlog/spdlog.h>

#include <random>

namespace grove::gateway {

SegmentLinks::Link::Link(SegmentLinks& links, SegmentId id, const Segment& segment)
    : intake(links.intake_),
      name(segment.name),
      relays(segment.relays),
      mbps(segment.mbps),
      transport(links.loop_, links.deployment_.source_network(name)),
      uplink(id, intake.admission(), links, transport) {
  transport.on_note([this, last = std::string()](std::string_view line) mutable {
    if (std::exchange(last, line) != line) spdlog::warn("{}: {}", name, line);
  });
  transport.drive(*this);
}

Micros SegmentLinks::Link::poll(Micros now) {
  const Micros wake = intake.with_admission([&](Admission&) { return uplink.exchange(now); });
  return std::min(wake, uplink.transmit(now));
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
  std::vector<Trouble> untold = troubles;
  for (auto& [segment, link] : links_) {
    if (!link.uplink.tell_troubles(untold)) continue;
    untold.clear();
    link.transport.wake();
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
