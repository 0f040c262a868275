#include "protocol/mesh/use_meter.h"

namespace grove {
namespace {

// A step is a tenth of the last report, within these shares of the link's rate. Probes make the wire of an
// idle link restless, and data has no such noise.
constexpr double least_wire_step = 0.005;
constexpr double least_data_step = 0.0005;
constexpr double largest_step = 0.03;

bool has_moved(const LinkUse& before, const LinkUse& after, double mbps) {
  const auto moved = [full = mbps * 1e6 / 8](std::uint64_t from_per_s, std::uint64_t to_per_s,
                                             double least_step) {
    const double from = static_cast<double>(from_per_s) / full;
    return std::abs(static_cast<double>(to_per_s) / full - from) >=
           std::clamp(from / 10, least_step, largest_step);
  };
  return moved(before.wire_bytes_per_s, after.wire_bytes_per_s, least_wire_step) ||
         moved(before.data_bytes_per_s, after.data_bytes_per_s, least_data_step);
}

}  // namespace

LinkUse UseMeter::sample(const MeshLink& link, Micros span) {
  Counters present;
  if (link.channel) {
    present = {link.channel->connection(), link.channel->pacer().wire_bytes(), link.channel->data_bytes()};
  }
  Counters last = std::exchange(counters_[link.id], present);
  if (last.connection != present.connection) last = {};
  const auto per_s = [&](std::uint64_t bytes) { return bytes * second / static_cast<std::uint64_t>(span); };
  return {link.neighbour.id, per_s(present.wire_bytes - last.wire_bytes),
          per_s(present.data_bytes - last.data_bytes)};
}

std::optional<std::vector<LinkUse>> UseMeter::report(LinkSet& links, Micros now) {
  if (!sampled_at_) sampled_at_ = now;
  // While no report is allowed the sample grows, so that bursts are told as their mean.
  if (now < std::max(*sampled_at_ + shortest_sample, allowed_at_)) return std::nullopt;
  const Micros span = now - *std::exchange(sampled_at_, now);
  counters_.resize(static_cast<std::size_t>(links.end() - links.begin()));
  reported_.resize(counters_.size());

  std::vector<LinkUse> all;
  std::vector<LinkUse> in_use;
  for (const MeshLink& link : links) {
    const LinkUse& use = all.emplace_back(sample(link, span));
    owes_report_ |= has_moved(reported_[link.id], use, link.neighbour.mbps);
    if (use.data_bytes_per_s > 0 || has_moved({}, use, link.neighbour.mbps)) in_use.push_back(use);
  }
  if (!std::exchange(owes_report_, false)) return std::nullopt;
  allowed_at_ = std::max(allowed_at_, now - (reports_in_burst - 1) * mean_report_gap) + mean_report_gap;
  reported_ = std::move(all);
  return in_use;
}

}  // namespace grove
