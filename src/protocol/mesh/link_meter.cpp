#include "protocol/mesh/link_meter.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr std::size_t max_trial_bytes = std::size_t{2} << 20;

std::size_t trial_bytes(const Channel& channel) {
  return std::clamp(channel.pacer().bytes_in(trial_length), DeliveryGauge::measured_bytes, max_trial_bytes);
}

}  // namespace

bool LinkMeter::observe(Channel& channel, Micros now) {
  if (!trial_) watch_queue(channel, now);
  if (now >= next_trial()) start_trial(channel, now);
  if (trial_) continue_trial(channel, now);
  const auto [lower, higher] = std::minmax(believed_mbps_, announced_mbps_);
  if (lower == higher || (is_slow() && lower > slow_share * higher)) return false;
  announced_mbps_ = believed_mbps_;
  return true;
}

void LinkMeter::forget_samples() {
  gauge_ = {};
  trial_.reset();
}

void LinkMeter::watch_queue(Channel& channel, Micros now) {
  // If the belief is too low, our own pace holds much back, and a survey may be waiting in there.
  const bool has_backlog =
      is_slow() && channel.accepted_bytes() - channel.written_bytes() > trial_bytes(channel);
  const auto reading = gauge_.sample(channel, has_backlog, now);
  if (!reading || !reading->mbps) return;
  const double measured_mbps = *reading->mbps;
  const bool is_news = measured_mbps > believed_mbps_ || measured_mbps < slow_share * believed_mbps_;
  believe(is_news ? measured_mbps : believed_mbps_, channel, now);
}

void LinkMeter::believe(double mbps, Channel& channel, Micros now) {
  believed_mbps_ = mbps < slow_share * stated_mbps_ ? mbps : stated_mbps_;
  channel.set_rate(pace_mbps());
  next_trial_ = now + std::max(trial_gap, trials_per_pause * channel.pacer().time_for(trial_bytes(channel)));
}

// Above the belief, so that a low measure costs no throughput. The channel's window bounds the queue.
double LinkMeter::pace_mbps() const { return std::min(stated_mbps_, 2 * believed_mbps_); }

// The plan keeps a link below its believed rate, so only padding can show what it has to give.
void LinkMeter::start_trial(Channel& channel, Micros now) {
  trial_ = {now, channel.written_bytes(), channel.written_bytes() + trial_bytes(channel)};
  doubted_ = false;
}

// Padding only tops the link up to half its window, so data never waits long behind it.
void LinkMeter::continue_trial(Channel& channel, Micros now) {
  while (channel.accepted_bytes() < trial_->end_byte && channel.is_nearly_idle()) {
    channel.send(MessageType::padding,
                 [&](ByteWriter& out) { out.raw(Bytes(Pacer::packet_payload_bytes / 2)); });
  }
  if (channel.accepted_bytes() >= trial_->end_byte && !std::exchange(trial_->all_queued, true))
    channel.send(Ping{});
  if (channel.delivered_bytes() < trial_->end_byte) return;

  const std::uint64_t bytes = channel.delivered_bytes() - trial_->first_byte;
  const Micros time = now - trial_->started;
  const double measured_mbps = DeliveryGauge::wire_mbps(bytes, time);
  forget_samples();
  // A trial is too short to measure well. If it leaves the belief too high, the link's queue will show that.
  if (!is_slow()) {
    const bool is_overdue = time > channel.pacer().time_for(bytes) * 5 / 4 + trial_allowance;
    // A busy processor at either end can spoil a short trial, but seldom two.
    failed_a_trial_ = is_overdue && time < min_congested_time && !failed_a_trial_;
    if (failed_a_trial_) return doubt(now + second);
    believe(is_overdue ? measured_mbps : stated_mbps_, channel, now);
  } else if (measured_mbps > std::min(recovery_factor * believed_mbps_, 0.9 * stated_mbps_)) {
    believe(stated_mbps_, channel, now);
  } else {
    believe(std::max(believed_mbps_, measured_mbps), channel, now);
  }
}

}  // namespace grove
