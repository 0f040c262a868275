#include "clients/send/lane.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace grove::send {

std::uint32_t Lane::add_sensor(SensorId sensor) {
  sensors_.push_back(sensor);
  open_row_.push_back(Feed::skip);
  return sensors_.size() - 1;
}

void Lane::start(NewIds& ids, const Campus& campus, Report& report, Round first_round,
                 const std::optional<Span>& history) {
  report_ = &report;
  for (const SensorId sensor : sensors_) {
    labels_.push_back(Report::label(campus.sensors[sensor].name));
    ids_.push_back(ids.present_id(sensor));
    is_held_.push_back(campus.sensors[sensor].hold > 0);
  }
  if (std::ranges::count(is_held_, true) == 0) is_held_.clear();
  const auto on_verdict = [this](Round round, std::size_t place, Verdict verdict) {
    take_verdict(round, place, verdict);
  };
  feed_ = ids.open(ids_, FeedOptions{.on_verdict = on_verdict, .first_round = first_round});
  // A lane sees only its own rows, so it leaves the judging of gaps to Leaps.
  feed_->set_live();
  const auto time_of = [](Micros time) {
    return std::chrono::system_clock::time_point(std::chrono::microseconds(time));
  };
  if (history) feed_->ask_for_history(time_of(history->first), time_of(history->last));
}

inline void Lane::print(Round round, std::size_t place, Verdict verdict) {
  if (!is_held_.empty() && is_held_[place])
    return report_->print_held(round, sensors_[place], labels_[place], verdict);
  report_->print(static_cast<std::int64_t>(round), labels_[place], verdict);
}

inline void Lane::take_verdict(Round round, std::size_t place, Verdict verdict) {
  heard_verdict_ = true;
  const std::uint64_t steps = verdict != Verdict::saved && follows_edits_ && may_be_for_edit(verdict)
                                  ? sent_steps(round, place)
                                  : Feed::skip;
  if (steps == Feed::skip) return print(round, place, verdict);
  held_back_.push_back({round, place, steps, verdict});
}

std::uint64_t Lane::sent_steps(Round round, std::size_t place) const {
  const std::size_t width = sensors_.size() + 1;
  const auto rows = std::views::iota(std::size_t{0}, queue_.size() / width);
  const auto row =
      std::ranges::lower_bound(rows, round, {}, [&](std::size_t each) { return queue_[each * width]; });
  return row != rows.end() && queue_[*row * width] == round ? queue_[*row * width + 1 + place] : Feed::skip;
}

std::vector<Lane::Reading> Lane::release(const std::vector<bool>& go_on, Round open_round) {
  follows_edits_ = false;
  std::vector<Reading> readings;
  std::ranges::sort(held_back_, {}, [](const HeldBack& each) { return std::pair(each.round, each.place); });
  for (const auto& [round, place, steps, verdict] : std::exchange(held_back_, {}))
    go_on[place] ? readings.push_back({round, sensors_[place], steps}) : print(round, place, verdict);
  const auto take_from = [&](Round round, std::span<std::uint64_t> row) {
    for (std::size_t place = 0; place < row.size(); ++place) {
      if (go_on[place] && row[place] != Feed::skip)
        readings.push_back({round, sensors_[place], std::exchange(row[place], Feed::skip)});
    }
  };
  for (std::size_t row = head_; row < queue_.size(); row += sensors_.size() + 1)
    take_from(queue_[row], std::span(queue_).subspan(row + 1, sensors_.size()));
  take_from(open_round, open_row_);
  open_readings_ = open_row_.size() - std::ranges::count(open_row_, Feed::skip);
  return readings;
}

bool Lane::withdraw(Round round, Round open_round, std::uint32_t place) {
  for (std::size_t row = head_; row < queue_.size(); row += sensors_.size() + 1) {
    if (queue_[row] == round) return std::exchange(queue_[row + 1 + place], Feed::skip) != Feed::skip;
  }
  if (round != open_round || std::exchange(open_row_[place], Feed::skip) == Feed::skip) return false;
  --open_readings_;
  return true;
}

void Lane::close_row(Round round) {
  if (std::exchange(open_readings_, 0) == 0) return;
  queue_.push_back(round);
  queue_.insert(queue_.end(), open_row_.begin(), open_row_.end());
  std::ranges::fill(open_row_, Feed::skip);
  // A feed that has stopped has its own reason for the rest of the round.
  if (!has_stopped()) closed_below_ = round + 1;
}

void Lane::come_to(Round round, Round vouched) {
  // There skip_to() would state a replay, which only the user may do.
  if (!is_replay_ && feed_->campus_goes_by_clock()) vouched = 0;
  vouched = std::min(vouched, round);
  if (vouched > offered_below_ || vouched >= unvouched_) {
    feed_->skip_to(vouched);
    unvouched_ = no_round;
  }
  if (round > std::max(vouched, offered_below_)) feed_->pass_to(unvouched_ = round);
  offered_below_ = std::max(offered_below_, round);
}

void Lane::pump(Round open_round, Round vouched, Clock::time_point now) {
  if (std::exchange(heard_verdict_, false) || drained()) last_progress_ = now;
  if (!feed_ || leaving_) return;
  while (head_ < queue_.size() && (feed_->has_credit(queue_[head_]) || has_stopped())) {
    come_to(queue_[head_], vouched);
    feed_->submit(queue_[head_], std::span(queue_).subspan(head_ + 1, sensors_.size()));
    offered_below_ = queue_[head_] + 1;
    head_ += sensors_.size() + 1;
  }
  forget_sent_rows();
  if (queued_values() == 0 && feed_->attached()) come_to(open_round, vouched);
}

void Lane::forget_sent_rows() {
  const Round answered_below = follows_edits_ && !feed_->settled() ? feed_->settled_below() : no_round;
  while (needed_ < head_ && queue_[needed_] < answered_below) needed_ += sensors_.size() + 1;
  if (needed_ <= queue_.size() / 2) return;
  queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(needed_));
  head_ -= std::exchange(needed_, 0);
}

void Lane::say_goodbye() {
  if (!std::exchange(leaving_, true)) feed_->say_goodbye();
}

}  // namespace grove::send
