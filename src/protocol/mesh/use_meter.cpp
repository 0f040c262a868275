#include "protocol/mesh/use_meter.h"

namespace grove {
namespace {

// A step is a tenth of the last report, within these shares of the link's rate. Probes make the wire of an
// idle link restless, and data has no such noise.
constexpr double least_wire_step = 0.02;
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

void UseMeter::count_segment(SegmentId segment, double mbps, std::size_t bytes, CodedItems readings) {
  Gauge& gauge = segments_[segment];
  gauge.mbps = mbps;
  gauge.counted.wire += Pacer::with_headers(bytes);
  gauge.counted.data += readings.bytes;
  gauge.coded.items += readings.items;
  gauge.coded.bytes += readings.bytes;
}

void UseMeter::count_link(MeshLink& link) {
  LinkGauge& gauge = links_[link.id];
  gauge.mbps = link.neighbour.mbps;
  gauge.coded = std::exchange(link.records_sent, {});
  if (!link.channel) return;
  if (std::exchange(gauge.connection, link.channel->connection()) != link.channel->connection()) {
    gauge.of_connection = {};
  }
  const Counts present{link.channel->pacer().wire_bytes(), link.channel->data_bytes()};
  const Counts before = std::exchange(gauge.of_connection, present);
  gauge.counted = {present.wire - before.wire, present.data - before.data};
}

void UseMeter::sample(Gauge& gauge, std::uint32_t id, Micros span, std::vector<LinkUse>& in_use) {
  const auto per_s = [&](std::uint64_t bytes) { return bytes * second / static_cast<std::uint64_t>(span); };
  const CodedItems coded = std::exchange(gauge.coded, {});
  gauge.sampled = {id, per_s(gauge.counted.wire), per_s(gauge.counted.data),
                   coded.items == 0 ? 0 : coded.bytes * 8000 / coded.items};
  gauge.counted = {};
  owes_report_ |= has_moved(gauge.reported, gauge.sampled, gauge.mbps);
  if (gauge.sampled.data_bytes_per_s > 0 || has_moved({}, gauge.sampled, gauge.mbps))
    in_use.push_back(gauge.sampled);
}

std::optional<UseNews> UseMeter::report(NodeId self, LinkSet& links, Micros now) {
  if (!sampled_at_) sampled_at_ = now;
  // While no report is allowed the sample grows, so that bursts are told as their mean.
  if (now < std::max(*sampled_at_ + shortest_sample, allowed_at_)) return std::nullopt;
  const Micros span = now - *std::exchange(sampled_at_, now);
  UseNews news{self};
  for (MeshLink& link : links) {
    count_link(link);
    sample(links_[link.id], link.neighbour.id, span, news.links);
  }
  for (auto& [id, gauge] : segments_) sample(gauge, id, span, news.segments);
  if (!std::exchange(owes_report_, false)) return std::nullopt;

  allowed_at_ = std::max(allowed_at_, now - (reports_in_burst - 1) * mean_report_gap) + mean_report_gap;
  for (auto& [id, gauge] : links_) gauge.reported = gauge.sampled;
  for (auto& [id, gauge] : segments_) gauge.reported = gauge.sampled;
  return news;
}

}  // namespace grove
