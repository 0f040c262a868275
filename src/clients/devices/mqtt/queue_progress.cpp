#include "clients/devices/mqtt/queue_progress.h"

#include <algorithm>
#include <utility>

namespace grove::mqtt {
namespace {

// In this time, a broker that has messages for us fills its window.
constexpr Micros stretch = second;
// A broker may need less than this to fetch more of a backlog, and now and then longer.
constexpr Micros telling_pause = 5 * millisecond;
constexpr int telling_stretches = 10;
constexpr std::uint64_t least_window = 5;  // Half of RabbitMQ's.

}  // namespace

void QueueProgress::note_answer(Ping ping, std::uint64_t count, std::uint64_t window) {
  read_until_ = std::clamp(read_until_, ping.sent_at - max_lag, ping.sent_at);
  if (!first_ || ping.sent_at < first_->sent_at) first_ = ping;
  if (ping.sent_at - first_->sent_at < stretch) return;
  // However slow a broker is, it sends a whole window of a backlog between two pauses.
  const bool was_slack = count - first_->count < std::exchange(pauses_, 0) * std::max(window, least_window);
  slack_stretches_ = was_slack ? std::min(slack_stretches_ + 1, telling_stretches) : 0;
  const bool ran_dry = count - first_->count < window || slack_stretches_ == telling_stretches;
  // A longer stretch may have been a pause.
  const Micros assumed = std::min(read_until_ + speed_of_backlog * stretch, ping.sent_at - usual_lag);
  read_until_ = std::max(read_until_, ran_dry ? first_->sent_at : assumed);
  first_ = ping;
}

void QueueProgress::note_pause(Micros length) {
  if (length >= telling_pause) ++pauses_;
}

}  // namespace grove::mqtt
