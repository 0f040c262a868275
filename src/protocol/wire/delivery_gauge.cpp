#include "protocol/wire/delivery_gauge.h"

namespace grove {
namespace {

constexpr std::size_t least_queue_bytes = 2 * Pacer::packet_bytes;

}  // namespace

double DeliveryGauge::wire_mbps(std::uint64_t bytes, Micros time) {
  return static_cast<double>(bytes) * 8 * Pacer::packet_bytes / Pacer::packet_payload_bytes /
         static_cast<double>(std::max<Micros>(time, 1));
}

std::optional<DeliveryGauge::Reading> DeliveryGauge::sample(const Channel& channel, bool is_kept_busy,
                                                            Micros now) {
  if (now - last_.time < meter_sample_gap + channel.pacer().packet_time()) return std::nullopt;
  Sample sample{now, channel.written_bytes(), channel.delivered_bytes()};
  const auto is_behind = [&] { return sample.delivered_bytes + least_queue_bytes < last_.written_bytes; };
  bool is_congested = is_kept_busy;
  if (is_kept_busy || is_behind()) {
    const Transit transit = channel.transit();
    sample.delivered_bytes =
        std::max({sample.delivered_bytes, last_.delivered_bytes,
                  sample.written_bytes - std::min<std::uint64_t>(sample.written_bytes, transit.undelivered_bytes)});
    is_congested |= is_behind() && transit.peer_has_room;
  }
  last_ = sample;
  if (!is_congested) {
    congested_since_.reset();
    return Reading{};
  }
  if (!congested_since_) congested_since_ = sample;

  const Micros time = now - congested_since_->time;
  const std::uint64_t bytes = sample.delivered_bytes - congested_since_->delivered_bytes;
  // A rough measure will do for a rate that is far out, and the connection would not live to give a good one.
  const bool is_far_out = bytes >= Pacer::packet_bytes && far_out_factor * bytes < channel.pacer().bytes_in(time);
  if (time < min_congested_time || (bytes < measured_bytes && !is_far_out)) return Reading{true};
  congested_since_.reset();
  return Reading{true, wire_mbps(bytes, time)};
}

}  // namespace grove
