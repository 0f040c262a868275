#include "clients/gateway/sealer.h"

#include <algorithm>

namespace grove::gateway {

void Sealer::await_backlog(Micros now, Micros patience) {
  hold_until_ = std::max(hold_until_, now + patience);
}

void Sealer::note_taken(Micros now, Micros newest, Micros newest_overdue) {
  if (waits_.empty() || now - waits_.back().since >= second) waits_.push_back({now, newest});
  waits_.back().newest = std::max(waits_.back().newest, newest);

  // A backlog gains on the clock. A device whose clock is slow does not, and so cannot hold the others up.
  if (newest_overdue > backlog_reached_ + 2 * backlog_pause) {
    backlog_reached_ = newest_overdue;
    await_backlog(now, backlog_pause);
  }
}

void Sealer::restart_waits(Micros now) {
  if (waits_.empty()) return;
  waits_ = {{now, std::ranges::max(waits_, {}, &Wait::newest).newest}};
}

Micros Sealer::sealable_before(Micros now) {
  // The collector's grace is running, so no hold may keep a reading that was taken for long.
  for (; !waits_.empty() && now - waits_.front().since > 2 * lateness_ + backlog_pause; waits_.pop_front()) {
    waited_enough_before_ = std::max(waited_enough_before_, waits_.front().newest);
  }
  return now < hold_until_ ? std::min(waited_enough_before_, overdue_before(now)) : overdue_before(now);
}

}  // namespace grove::gateway
