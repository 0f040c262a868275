#include "clients/devices/mqtt/queue_progress.h"

#include <algorithm>

namespace grove::mqtt {
namespace {

// In this time, a broker that has messages for us fills its window.
constexpr Micros stretch = second;

}  // namespace

void QueueProgress::note_answer(Ping ping, std::uint64_t count, std::uint64_t window) {
  read_until_ = std::clamp(read_until_, ping.sent_at - max_lag, ping.sent_at);
  if (!first_ || ping.sent_at < first_->sent_at) first_ = ping;
  if (ping.sent_at - first_->sent_at < stretch) return;
  const bool ran_dry = count - first_->count < window;
  // A longer stretch may have been a pause.
  const Micros assumed = std::min(read_until_ + speed_of_backlog * stretch, ping.sent_at - usual_lag);
  read_until_ = std::max(read_until_, ran_dry ? first_->sent_at : assumed);
  first_ = ping;
}

}  // namespace grove::mqtt
