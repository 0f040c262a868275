#include "protocol/mesh/use_meter.h"

#include <set>

namespace grove {
namespace {

// A step is a tenth of the last report, within these shares of the link's rate. Probes make the wire of an
// idle link restless, and data has no such noise.
constexpr double least_wire_step = 0.02;
constexpr double least_data_step = 0.0005;
constexpr double largest_step = 0.03;
constexpr double least_leap = 0.2;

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

bool is_urgent(const LinkUse& before, const LinkUse& after, double mbps) {
  const auto load = [&](const LinkUse& use) {
    return static_cast<double>(use.wire_bytes_per_s) * 8 / (mbps * 1e6);
  };
  if (std::abs(load(after) - load(before)) >= least_leap) return true;
  if (load(before) < UseMeter::full_load) return load(after) >= UseMeter::full_load;
  return load(after) < UseMeter::full_load - largest_step;
}

}  // namespace

void UseMeter::Sample::add(const Sample& more) {
  counts.wire += more.counts.wire;
  counts.data += more.counts.data;
  coded.items += more.coded.items;
  coded.bytes += more.coded.bytes;
}

LinkUse UseMeter::Sample::use(std::uint32_t id, Micros span) const {
  const auto per_s = [&](std::uint64_t bytes) { return bytes * second / static_cast<std::uint64_t>(span); };
  return {id, per_s(counts.wire), per_s(counts.data),
          coded.items == 0 ? 0 : coded.bytes * 8000 / coded.items};
}

template <class Visit>
void UseMeter::for_each_gauge(Visit visit) {
  for (auto& [id, gauge] : links_) visit(gauge);
  for (auto& [id, gauge] : segments_) visit(gauge);
}

void UseMeter::count_segment(SegmentId segment, double mbps, std::size_t bytes, CodedItems readings) {
  Gauge& gauge = segments_[segment];
  gauge.mbps = mbps;
  gauge.latest.add({{Pacer::with_headers(bytes), readings.bytes}, readings});
}

void UseMeter::count_losses(SegmentId segment, Channel& channel, Micros now) {
  if (now - channel.packets_taken_at() >= shortest_sample)
    segments_[segment].losses.add(channel.take_packets(now), now);
}

void UseMeter::count_link(MeshLink& link, Micros now) {
  LinkGauge& gauge = links_[link.id];
  gauge.mbps = link.neighbour.mbps;
  gauge.latest.coded = std::exchange(link.records_sent, {});
  if (!link.channel) return;
  gauge.losses.add(link.channel->take_packets(now), now);
  if (std::exchange(gauge.connection, link.channel->connection()) != link.channel->connection()) {
    gauge.of_connection = {};
  }
  const Counts present{link.channel->pacer().wire_bytes(), link.channel->data_bytes()};
  const Counts before = std::exchange(gauge.of_connection, present);
  gauge.latest.counts = {present.wire - before.wire, present.data - before.data};
}

void UseMeter::sample(Gauge& gauge, std::uint32_t id, Micros span, Micros now, std::vector<LinkUse>& in_use) {
  gauge.sampled = std::exchange(gauge.earlier, {}).use(id, span);
  gauge.sampled.loss_percent = gauge.losses.percent(now);
  const bool is_lossy = gauge.sampled.loss_percent > 0;
  owes_report_ |=
      has_moved(gauge.reported, gauge.sampled, gauge.mbps) || is_lossy != (gauge.reported.loss_percent > 0);
  if (is_lossy || gauge.sampled.data_bytes_per_s > 0 || has_moved({}, gauge.sampled, gauge.mbps))
    in_use.push_back(gauge.sampled);
}

std::optional<UseNews> UseMeter::report(NodeId self, LinkSet& links, Micros now) {
  if (!sampled_at_) sampled_at_ = now;
  if (now < *sampled_at_ + shortest_sample) return std::nullopt;
  const Micros latest_span = now - *std::exchange(sampled_at_, now);
  std::set<LinkId> present;
  for (MeshLink& link : links) {
    count_link(link, now);
    present.insert(link.id);
  }
  std::erase_if(links_, [&](const auto& entry) { return !present.contains(entry.first); });
  bool urgent = false;
  for_each_gauge([&](const Gauge& gauge) {
    urgent |= is_urgent(gauge.reported, gauge.latest.use(0, latest_span), gauge.mbps);
  });
  // While no report is allowed the sample grows, so that small bursts are told as their mean.
  for_each_gauge([&](Gauge& gauge) {
    if (urgent) gauge.earlier = {};
    gauge.earlier.add(std::exchange(gauge.latest, {}));
  });
  earlier_span_ = (urgent ? 0 : earlier_span_) + latest_span;
  // The sample in which a leap falls has a part of the old load, so the next may mend it.
  const bool follows_leap = std::exchange(was_urgent_, urgent);
  if (!urgent && !follows_leap && now < allowed_at_) return std::nullopt;

  const Micros span = std::exchange(earlier_span_, 0);
  UseNews news{self};
  for (MeshLink& link : links) sample(links_[link.id], link.neighbour.id, span, now, news.links);
  for (auto& [id, gauge] : segments_) sample(gauge, id, span, now, news.segments);
  if (!std::exchange(owes_report_, false) && !urgent) return std::nullopt;

  if (now >= allowed_at_)
    allowed_at_ = std::max(allowed_at_, now - (reports_in_burst - 1) * mean_report_gap) + mean_report_gap;
  for_each_gauge([](Gauge& gauge) { gauge.reported = gauge.sampled; });
  return news;
}

}  // namespace grove
