#include "gateway/admission/sealer.h"

#include <cstdlib>
#include <utility>

#include "model/moments/settling_time.h"

namespace grove::gateway {
namespace {

// A sender that is further ahead of the settled clock has a time of its own, and holds up no leap.
constexpr Micros old_time_tolerance = 60 * second;
// A smaller change of the clock's lead is not worth a write.
constexpr Micros lead_tolerance = 10 * second;
// Answers that are slow for longer than this pass for a clock that has been set back.
constexpr Micros offset_period = 30 * second;
// Half of how far ahead a reading may be.
constexpr Micros max_unheard_error = 30 * second;
// As far as time zones differ. A clock that was further behind was not set, and shows whether it is now.
constexpr Micros max_unproven_lag = 26 * (3600 * second);
// A backlog must gain this much on the clock within each pause. A slow clock gains nothing.
constexpr Micros least_backlog_gain = 500 * millisecond;

}  // namespace

void Sealer::note_collector_time(Micros unix_time, Instant now, Micros leap) {
  if (!collector_offset_) {
    if (leap > second) {
      has_resumed_ = true;
      is_resuming_ = false;
    }
    if (!is_resuming_) settled_offset_ = unix_time - (leap > second ? leap : 0) - now.steady;
    leap_since_ = now.steady;
  }
  const Micros offset = unix_time - now.steady;
  if (!collector_offset_ || now.steady - offsets_since_ >= offset_period) {
    highest_offsets_ = {offset, collector_offset_ ? highest_offsets_[0] : offset};
    offsets_since_ = now.steady;
  }
  highest_offsets_[0] = std::max(highest_offsets_[0], offset);
  collector_offset_ = offset;
  settle(now);
}

void Sealer::resume(std::optional<Micros> served_at, Instant now) {
  if (std::exchange(has_resumed_, true) || !served_at) return;
  is_resuming_ = true;
  settled_offset_ = *served_at - now.steady;
  leap_since_ = now.steady;
  if (collector_offset_) settle(now);
}

void Sealer::end_resumption() {
  is_resuming_ = false;
  settled_offset_ = collector_offset_.value_or(0);
}

void Sealer::settle(Instant now) {
  const Micros leap = present(now) - settled(now);
  if (is_resuming_) {
    if (leap <= lateness_ || now.steady - leap_since_ >= std::min(lateness_, max_settling_time))
      end_resumption();
    return;
  }
  if (leap_ == 0 || (leap > 0) != (leap_ > 0)) {
    leap_ = leap;
    leap_since_ = now.steady;
  } else if (std::abs(leap) < std::abs(leap_)) {
    leap_ = leap;
  }
  if (now.steady - leap_since_ >= settling_time(leap_, now.is_synchronized))
    settled_offset_ += std::exchange(leap_, 0);
}

ClockDoubt Sealer::doubt(Instant now) const {
  return {leap_, std::max<Micros>(0, leap_since_ + settling_time(leap_, now.is_synchronized) - now.steady)};
}

Micros Sealer::follow_clock_lead(Micros stored, Instant now) {
  former_lead_ = std::max<Micros>(stored, 0);
  former_lag_ = std::max<Micros>(-stored, 0);
  if (!collector_offset_) return stored;
  const Micros lead = now.unix_time - present(now);
  if (std::abs(lead) <= lead_tolerance) return 0;
  return std::abs(lead - stored) > lead_tolerance ? lead : stored;
}

Micros Sealer::present(Instant now) const {
  if (!collector_offset_) {
    // A time before the last service shows that the clock has been put right.
    const Micros corrected = now.unix_time - former_lead_;
    const bool still_leads = is_resuming_ && corrected + lead_tolerance >= now.steady + settled_offset_;
    return still_leads ? corrected : now.unix_time;
  }
  return std::max(now.steady + *collector_offset_, std::min(now.unix_time, settled(now)));
}

Micros Sealer::latest_present(Instant now) const {
  if (collector_offset_) return std::max(present(now), settled(now));
  const bool is_still_unset = is_resuming_ && now.unix_time + max_unproven_lag < now.steady + settled_offset_;
  const Micros latest = present(now) + (is_still_unset || former_lag_ <= max_unproven_lag ? former_lag_ : 0);
  return lacks_time(now) ? std::max(latest, now.unix_time + clock_lag(now)) : latest;
}

Micros Sealer::clock_lag(Instant now) const {
  // Until the collector is heard, the present is at least as late as the last service and the time since.
  const Micros lag =
      (is_resuming_ && !collector_offset_ ? now.steady + settled_offset_ : ended_before(now)) - now.unix_time;
  return lag > lead_tolerance ? lag : 0;
}

void Sealer::prolong_wait(Instant now) {
  if (now.steady < backlog_until_) backlog_until_ = std::max(backlog_until_, now.steady + backlog_pause);
}

void Sealer::await_senders(Instant now) {
  backlog_until_ = std::max(backlog_until_, now.steady + std::min(lateness_, flush_patience));
  backlogs_.clear();
  ++interruptions_;
  // A freeze may come before the first step.
  if (!ran_at_) ran_at_ = now.unix_time;
}

void Sealer::note_running(Instant now) {
  if (was_frozen(now)) await_senders(now);
  ran_at_ = now.unix_time;
}

void Sealer::note_broker(bool is_away, Micros patience, Instant now) {
  if (!is_away) return broker_away_since_.reset();
  if (!broker_away_since_) broker_away_since_ = now.steady;
  broker_awaited_until_ = std::min(now.steady + backlog_pause, *broker_away_since_ + patience);
}

void Sealer::await_outcome(const void* input, Micros unix_time, Instant now) {
  std::erase_if(inquiries_, [&](const auto& each) { return each.second.lasts_until <= now.steady; });
  inquiries_[input] = {unix_time, now.steady + backlog_pause};
}

void Sealer::note_taken(Micros unix_time, Instant now) {
  // A backlog gains on the clock. A device whose clock is slow does not, and so cannot hold the others up.
  if (unix_time >= overdue_before(now) || unix_time <= backlog_reached_ + 2 * backlog_pause) return;
  backlog_reached_ = unix_time;
  backlog_until_ = std::max(backlog_until_, now.steady + backlog_pause);
}

void Sealer::note_overdue(SensorId sensor, Micros unix_time, Instant now) {
  Backlog& backlog = backlogs_[sensor];
  const Micros lag = now.steady - unix_time;
  const bool gains = lag <= backlog.least_lag - least_backlog_gain;
  // It comes newest first.
  const bool goes_back = unix_time <= backlog.oldest - least_backlog_gain;
  if (gains) backlog.least_lag = lag;
  if (goes_back) backlog.oldest = unix_time;
  if (gains || goes_back) backlog_until_ = std::max(backlog_until_, now.steady + backlog_pause);
}

void Sealer::note_oldest_taken(Micros unix_time, Instant now) {
  if (is_resuming_ ? unix_time < present(now) - lateness_
                   : leap_ > 0 && unix_time < settled(now) + std::min(leap_ - lateness_, old_time_tolerance))
    leap_since_ = now.steady;
}

void Sealer::note_newest_stamp(Micros unix_time, Instant now) {
  if (is_resuming_ && collector_offset_ && unix_time >= present(now) - lateness_) end_resumption();
}

Micros Sealer::ended_before(Instant now) const {
  // Rows cannot be called back, so a collector that has leapt ahead alone is outvoted.
  const Micros time = std::min(present(now), std::max(now.unix_time, settled(now)) + second);
  // The collector's time is old by the way that it came, which the gateway's clock may make up for, unless
  // that is plainly wrong.
  if (now.unix_time > time + lead_tolerance) return time;
  return std::clamp(now.unix_time, time, time + second);
}

Micros Sealer::latest_arrival(Instant now) const {
  const Micros ended = ended_before(now);
  if (!collector_offset_) return ended + clock_lag(now);
  const Micros freshest = now.steady + std::ranges::max(highest_offsets_);
  return freshest > ended + max_unheard_error ? ended : std::max(ended, std::min(freshest, now.unix_time));
}

Micros Sealer::empty_before(Instant now) const {
  return now.steady < backlog_until_ ? 0 : stepped(now) - flush_patience;
}

Micros Sealer::sealable_before(Instant now) const {
  if (awaits_backlog(now)) return 0;
  Micros time = std::min(overdue_before(now), kept_open_from_);
  for (const auto& [input, inquiry] : inquiries_) {
    if (now.steady < inquiry.lasts_until) time = std::min(time, inquiry.unix_time / step() * step());
  }
  return time;
}

Micros Sealer::step() const { return std::clamp(lateness_ / 10, 100 * millisecond, second); }

}  // namespace grove::gateway
