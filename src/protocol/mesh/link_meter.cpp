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
  if (!trial_ && now >= next_due()) start_trial(channel, now);
  if (trial_ && now >= next_due()) continue_trial(channel, now);
  channel.set_at_stated_rate(!is_slow() && !gauge_.was_crawling(now));
  const auto [lower, higher] = std::minmax(believed_mbps_, announced_mbps_);
  if (lower == higher || (is_slow() && lower > slow_share * higher)) return false;
  announced_mbps_ = believed_mbps_;
  return true;
}

// A link can be measured only while its queue stands, so until then it counts as only just full.
Micros LinkMeter::network_queue() const {
  const std::uint64_t bytes = trial_ ? 0 : gauge_.queued_bytes();
  return bytes == 0 ? 0 : is_slow() ? Pacer(believed_mbps_).time_for(bytes) : full_queue;
}

void LinkMeter::restate(double mbps) {
  // If the leader was told of a slow link, the difference makes it news that the link is whole.
  if (!is_slow()) announced_mbps_ = mbps;
  stated_mbps_ = believed_mbps_ = mbps;
  forget_samples();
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
  const auto first = DeliveryGauge::sample_of(channel, channel.transit(), now);
  trial_ = {first, first.delivered_bytes + trial_bytes(channel), now};
}

// Padding only tops the link up to half its window, so data never waits long behind it.
void LinkMeter::continue_trial(Channel& channel, Micros now) {
  const auto sample = DeliveryGauge::sample_of(channel, channel.transit(), now);
  const std::uint64_t end = std::min(trial_->end_byte, sample.delivered_bytes + channel.window_bytes() / 2);
  while (channel.accepted_bytes() < end && !channel.window_is_full())
    channel.send(MessageType::padding,
                 [&](ByteWriter& out) { out.raw(Bytes(Pacer::packet_payload_bytes / 2)); });
  trial_->next_look = now + std::max(channel.pacer().packet_time() / 2, shortest_batch_interval);
  if (sample.delivered_bytes < trial_->end_byte) return;

  const double measured_mbps = DeliveryGauge::mbps_between(trial_->first, sample);
  forget_samples();
  // A trial is too short to measure well. If it leaves the belief too high, the link's queue will show that.
  const bool has_recovered =
      measured_mbps > std::min(recovery_factor * believed_mbps_, slow_share * stated_mbps_);
  believe(has_recovered ? stated_mbps_ : std::max(believed_mbps_, measured_mbps), channel, now);
}

}  // namespace grove
