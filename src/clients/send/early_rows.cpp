#include "clients/send/early_rows.h"

#include <algorithm>

namespace grove::send {
namespace {

constexpr std::size_t max_waiting_rows = 4'000'000;

// Well within the usual grace, since the rows behind wait too.
Micros patience_for(Micros interval) { return std::clamp(12 * interval, 2 * second, 30 * second); }

}  // namespace

EarlyRows::Step EarlyRows::decide(std::span<const Entry> rows, bool has_ended, Moment horizon, Micros now) {
  const auto has_time = [&](const Entry& row) { return row.known() && row.moment <= horizon; };
  const bool is_early = has_time(rows[0]) && timeline_.is_early(rows[0].moment);
  const auto is_in_doubt = [&] { return is_early && timeline_.leeway_is_in_doubt; };
  for (; rows_seen_ < rows.size() && (rows_seen_ == 0 || is_in_doubt()); ++rows_seen_) {
    if (has_time(rows[rows_seen_])) timeline_.follow(rows[rows_seen_].moment);
  }
  if (is_in_doubt() && has_ended) timeline_.finish();
  if (!timeline_.leeway_is_in_doubt) deadline_.reset();
  if (is_in_doubt()) {
    deadline_ = deadline_.value_or(now + patience_for(timeline_.interval));
    if (now < *deadline_ && rows.size() < max_waiting_rows) return Step::wait;
  }
  --rows_seen_;
  if (is_in_doubt()) return Step::refuse;
  if (is_early && !rows[0].refusal) (timeline_.leeway > 0 ? has_moved_rows_ : has_left_rows_) = true;
  return Step::send;
}

bool EarlyRows::are_overturned() const {
  return !timeline_.leeway_is_in_doubt && (timeline_.leeway > 0 ? has_left_rows_ : has_moved_rows_);
}

}  // namespace grove::send
