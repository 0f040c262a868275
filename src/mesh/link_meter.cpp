#include "mesh/link_meter.h"

namespace grove {
namespace {

constexpr Micros sample_gap = 150 * millisecond;
constexpr Micros min_congested_time = 2 * second;
constexpr std::size_t min_measured_packets = 12;
constexpr double slow_share = 0.8;
constexpr Micros trial_gap = 5 * second;
constexpr Micros trial_length = 200 * millisecond;
constexpr Micros trial_allowance = 80 * millisecond;  // For a busy machine at either end.
constexpr double recovery_factor = 1.4;
constexpr std::size_t max_padding_bytes = std::size_t{1} << 20;

double wire_mbps(std::uint64_t bytes, Micros time) {
  return static_cast<double>(bytes) * 8 * Pacer::packet_bytes / Pacer::packet_payload_bytes /
         static_cast<double>(std::max<Micros>(time, 1));
}

std::size_t trial_bytes(const Channel& channel) {
  return std::clamp(channel.pacer().bytes_in(trial_length), min_measured_packets * Pacer::packet_bytes,
                    max_padding_bytes);
}

Micros trial_pause(const Channel& channel) {
  return std::max(trial_gap, 20 * channel.pacer().time_for(trial_bytes(channel)));
}

}  // namespace

bool LinkMeter::observe(Channel& channel, Micros now) {
  if (trial_) return finish_trial(channel, now);
  if (watch_queue(channel, now)) return true;
  if (now >= next_trial()) start_trial(channel, now);
  return false;
}

void LinkMeter::forget_samples() {
  last_ = {};
  congested_since_.reset();
  trial_.reset();
}

// While what was written a sample ago is still on its way, the link is never idle: delivery is its rate.
bool LinkMeter::watch_queue(Channel& channel, Micros now) {
  if (now - last_.time < sample_gap + channel.pacer().packet_time()) return false;
  const Sample sample{now, channel.written_bytes(), channel.delivered_bytes()};
  const bool congested = sample.delivered_bytes + 2 * Pacer::packet_bytes < last_.written_bytes;
  last_ = sample;
  if (!congested) congested_since_.reset();
  if (congested && !congested_since_) congested_since_ = sample;
  if (!congested_since_) return false;

  const Micros time = now - congested_since_->time;
  const std::uint64_t bytes = sample.delivered_bytes - congested_since_->delivered_bytes;
  if (time < min_congested_time || bytes < min_measured_packets * Pacer::packet_bytes) return false;
  congested_since_.reset();
  if (wire_mbps(bytes, time) >= slow_share * believed_mbps_) return false;
  believe(wire_mbps(bytes, time), channel, now);
  return true;
}

// A little under what was measured, so that the queue which showed it can drain.
void LinkMeter::believe(double mbps, Channel& channel, Micros now) {
  believed_mbps_ = 0.97 * mbps;
  channel.set_rate(believed_mbps_);
  next_trial_ = now + trial_pause(channel);
}

// The plan keeps a slow link below its rate, so only a burst of padding can show that it has more to give.
void LinkMeter::start_trial(Channel& channel, Micros now) {
  const std::size_t size = trial_bytes(channel);
  next_trial_ = now + trial_pause(channel);
  doubted_ = false;
  const std::uint64_t bytes_before = channel.written_bytes();
  channel.set_rate(stated_mbps_);
  channel.send(MessageType::padding, [&](ByteWriter& out) { out.raw(Bytes(size)); });
  trial_ = {now, channel.accepted_bytes(), bytes_before};
  channel.send(Ping{});
}

bool LinkMeter::finish_trial(Channel& channel, Micros now) {
  if (channel.delivered_bytes() < trial_->written_bytes) return false;
  const std::uint64_t bytes = channel.delivered_bytes() - trial_->delivered_bytes;
  const Micros time = now - trial_->time;
  const double measured_mbps = wire_mbps(bytes, time);
  forget_samples();
  if (!is_slow()) {
    const bool is_overdue = time > channel.pacer().time_for(bytes) * 3 / 2 + trial_allowance;
    if (is_overdue) believe(measured_mbps, channel, now);
    return is_overdue;
  }
  // A burst is too short to measure well. If the link is still below its rate, its queue will say by how
  // much.
  const bool recovered = measured_mbps > std::min(recovery_factor * believed_mbps_, 0.9 * stated_mbps_);
  if (recovered) believed_mbps_ = stated_mbps_;
  channel.set_rate(believed_mbps_);
  return recovered;
}

}  // namespace grove
