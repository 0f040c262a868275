#include "clients/send/early_rows.h"

#include <algorithm>

namespace grove::send {
namespace {

constexpr std::size_t max_waiting_rows = 4'000'000;
constexpr Micros max_live_age = 60 * second;  // Beyond a round, whose value may be stamped at its start.

// Well within the usual grace, since the rows behind wait too.
Micros patience_for(Micros interval) { return std::clamp(12 * interval, 2 * second, 30 * second); }

}  // namespace

bool EarlyRows::settle(std::span<const Entry> rows, bool has_ended, Moment horizon, Now now) {
  const auto has_time = [&](const Entry& row) { return row.known() && row.moment <= horizon; };
  const Moment time = rows[0].moment;
  const bool is_early = has_time(rows[0]) && timeline_.is_early(time);
  const auto is_in_doubt = [&] { return is_early && timeline_.leeway_is_in_doubt; };
  for (; rows_seen_ < rows.size() && (rows_seen_ == 0 || is_in_doubt()); ++rows_seen_) {
    if (has_time(rows[rows_seen_])) timeline_.follow(rows[rows_seen_].moment);
  }
  if (is_in_doubt() && has_ended) timeline_.finish();
  if (!timeline_.leeway_is_in_doubt) deadline_.reset();
  if (is_in_doubt()) {
    if (may_wait(time, now) && rows.size() < max_waiting_rows) return false;
    timeline_.leeway = is_pushed_on(time) ? jitter_of(timeline_.interval) : 0;
  }
  --rows_seen_;
  if (!has_time(rows[0]) || time == no_time) return true;
  if (is_early && !rows[0].refusal) (timeline_.leeway > 0 ? has_moved_rows_ : has_left_rows_) = true;
  if (!last_ || time >= last_->time) last_ = {time, timeline_.round_of(time)};
  return true;
}

// The rows after a live one are yet to be measured.
bool EarlyRows::may_wait(Moment time, Now now) {
  if (std::abs(now.unix_time - time) < timeline_.interval + max_live_age) return false;
  deadline_ = deadline_.value_or(now.steady + patience_for(timeline_.interval));
  return now.steady < *deadline_;
}

bool EarlyRows::is_pushed_on(Moment time) const {
  if (!last_) return false;
  const Micros jitter = jitter_of(timeline_.interval);
  const std::int64_t next_round = (time + jitter - timeline_.origin) / timeline_.interval;
  // The rows of one scan go together.
  if (time - last_->time <= jitter) return last_->round == next_round;
  return last_->round == next_round - 1 && timeline_.bunching->looks_punctual();
}

bool EarlyRows::are_overturned() const {
  return !timeline_.leeway_is_in_doubt && (timeline_.leeway > 0 ? has_left_rows_ : has_moved_rows_);
}

}  // namespace grove::send
