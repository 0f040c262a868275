#include "clients/gateway/leases/sealer.h"

#include <cstdlib>
#include <utility>

namespace grove::gateway {
namespace {

// A sender that is further ahead of the settled clock has a time of its own, and holds up no leap.
constexpr Micros old_time_tolerance = 60 * second;

}  // namespace

void Sealer::note_collector_time(Micros unix_time, Instant now) {
  if (!collector_offset_) settled_offset_ = unix_time - now.steady;
  collector_offset_ = unix_time - now.steady;
  settle(now);
}

void Sealer::settle(Instant now) {
  const Micros leap = present(now) - settled(now);
  if (leap_ == 0 || (leap > 0) != (leap_ > 0)) {
    leap_ = leap;
    leap_since_ = now.steady;
  } else if (std::abs(leap) < std::abs(leap_)) {
    leap_ = leap;
  }
  if (now.steady - leap_since_ >= std::min(settling_ratio * std::abs(leap_), max_settling_time))
    settled_offset_ += std::exchange(leap_, 0);
}

Micros Sealer::present(Instant now) const {
  if (!collector_offset_) return now.unix_time;
  return std::max(now.steady + *collector_offset_, std::min(now.unix_time, settled(now)));
}

void Sealer::await_senders(Instant now) {
  backlog_until_ = std::max(backlog_until_, now.steady + std::min(lateness_, flush_patience));
  // A freeze may come before the first step.
  if (!ran_at_) ran_at_ = now.unix_time;
}

void Sealer::note_running(Instant now) {
  if (ran_at_ && now.unix_time - *ran_at_ > 3 * step()) await_senders(now);
  ran_at_ = now.unix_time;
}

void Sealer::note_broker(bool is_away, Micros patience, Instant now) {
  if (!is_away) return broker_away_since_.reset();
  if (!broker_away_since_) broker_away_since_ = now.steady;
  broker_awaited_until_ = std::min(now.steady + backlog_pause, *broker_away_since_ + patience);
}

void Sealer::note_taken(Micros unix_time, Instant now) {
  // A backlog gains on the clock. A device whose clock is slow does not, and so cannot hold the others up.
  if (unix_time >= overdue_before(now) || unix_time <= backlog_reached_ + 2 * backlog_pause) return;
  backlog_reached_ = unix_time;
  backlog_until_ = std::max(backlog_until_, now.steady + backlog_pause);
}

void Sealer::note_oldest_taken(Micros unix_time, Instant now) {
  if (leap_ > 0 && unix_time < settled(now) + std::min(leap_ - lateness_, old_time_tolerance))
    leap_since_ = now.steady;
}

Micros Sealer::ended_before(Instant now) const {
  // The collector's time is old by the way that it came, which the gateway's clock may make up for.
  return std::clamp(now.unix_time, present(now), present(now) + second);
}

Micros Sealer::empty_before(Instant now) const {
  return now.steady < backlog_until_ ? 0 : stepped(now) - flush_patience;
}

Micros Sealer::sealable_before(Instant now) const { return awaits_backlog(now) ? 0 : overdue_before(now); }

Micros Sealer::step() const { return std::clamp(lateness_ / 10, 100 * millisecond, second); }

}  // namespace grove::gateway
