#include "protocol/wire/delivery_gauge.h"

namespace grove {
namespace {

constexpr std::size_t least_queue_bytes = 2 * Pacer::packet_bytes;
constexpr double most_header_factor = 1.15;

}  // namespace

DeliveryGauge::Sample DeliveryGauge::sample_of(const Channel& channel, const Transit& transit, Micros now) {
  const std::uint64_t written = channel.written_bytes();
  return {now, written, channel.pacer().wire_bytes(),
          std::max(channel.delivered_bytes(),
                   written - std::min<std::uint64_t>(written, transit.undelivered_bytes))};
}

double DeliveryGauge::mbps_between(const Sample& first, const Sample& last) {
  const auto written = static_cast<double>(last.written_bytes - first.written_bytes);
  const double delivered =
      static_cast<double>(last.delivered_bytes) - static_cast<double>(first.delivered_bytes);
  // TCP joins small writes that wait, and so saves some of their headers.
  const double with_headers = std::min(
      static_cast<double>(last.wire_bytes - first.wire_bytes + 1) / (written + 1), most_header_factor);
  return std::max(delivered, 1.0) * with_headers * 8 /
         static_cast<double>(std::max<Micros>(last.time - first.time, 1));
}

std::optional<DeliveryGauge::Reading> DeliveryGauge::sample(const Channel& channel, bool is_kept_busy,
                                                            Micros now) {
  const Micros way = channel.pacer().packet_time() + patience_per_round_trip * channel.round_trip();
  if (now - last_.time < meter_sample_gap + way) return std::nullopt;
  const auto is_behind = [&](std::uint64_t delivered) {
    return delivered + least_queue_bytes < last_.written_bytes;
  };
  const bool is_in_doubt = is_kept_busy || is_behind(channel.delivered_bytes());
  const Transit transit = is_in_doubt ? channel.transit() : Transit{};
  Sample sample = sample_of(channel, transit, now);
  sample.delivered_bytes = std::max(sample.delivered_bytes, is_congested_ ? last_.delivered_bytes : 0);
  const bool was_congested = is_congested_;
  is_congested_ = is_kept_busy || (is_behind(sample.delivered_bytes) && transit.peer_has_room);
  if (was_congested && is_congested_ && sample.delivered_bytes > last_.delivered_bytes)
    crawls_until_ = now + trial_gap;
  last_ = sample;
  if (!is_congested_) {
    congested_since_.reset();
    return Reading{};
  }
  if (!congested_since_) congested_since_ = sample;

  const Micros time = now - congested_since_->time;
  const std::uint64_t bytes = sample.delivered_bytes - congested_since_->delivered_bytes;
  // A rough measure will do for a rate that is far out, and the connection would not live to give a good one.
  const bool is_far_out =
      bytes >= Pacer::packet_bytes && far_out_factor * bytes < channel.pacer().bytes_in(time);
  if (time < min_congested_time || (bytes < measured_bytes && !is_far_out)) return Reading{true};
  return Reading{true, mbps_between(*std::exchange(congested_since_, sample), sample)};
}

}  // namespace grove
