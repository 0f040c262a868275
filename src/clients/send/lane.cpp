#include "clients/send/lane.h"

#include <algorithm>
#include <utility>

namespace grove::send {

std::uint32_t Lane::add_sensor(SensorId sensor) {
  sensors_.push_back(sensor);
  open_row_.push_back(Feed::skip);
  return sensors_.size() - 1;
}

void Lane::start(Client& client, const Campus& campus, Report& report, Round first_round,
                 const std::optional<Span>& history) {
  std::vector<std::string> names;
  bool has_holds = false;
  for (const SensorId sensor : sensors_) {
    labels_.push_back(Report::label(names.emplace_back(campus.sensors[sensor].name)));
    has_holds |= campus.sensors[sensor].hold > 0;
  }
  const auto print = [this, &report, &campus, has_holds](Round round, std::size_t place, Verdict verdict) {
    heard_verdict_ = true;
    if (has_holds && campus.sensors[sensors_[place]].hold > 0)
      return report.print_held(round, sensors_[place], labels_[place], verdict);
    report.print(static_cast<std::int64_t>(round), labels_[place], verdict);
  };
  feed_.emplace(client, names, FeedOptions{.on_verdict = print, .first_round = first_round});
  // A lane sees only its own rows, so it leaves the judging of gaps to Leaps.
  feed_->set_live();
  const auto time_of = [](Micros time) {
    return std::chrono::system_clock::time_point(std::chrono::microseconds(time));
  };
  if (history) feed_->ask_for_history(time_of(history->first), time_of(history->last));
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
  if (!feed_ || !feed_->stopped()) closed_below_ = round + 1;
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
  // A feed that has stopped answers each row at once, with the reason.
  while (head_ < queue_.size() && (feed_->has_credit(queue_[head_]) || feed_->stopped())) {
    come_to(queue_[head_], vouched);
    feed_->submit(queue_[head_], std::span(queue_).subspan(head_ + 1, sensors_.size()));
    offered_below_ = queue_[head_] + 1;
    head_ += sensors_.size() + 1;
  }
  if (head_ > queue_.size() / 2) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(std::exchange(head_, 0)));
  }
  if (queue_.empty() && feed_->attached()) come_to(open_round, vouched);
}

void Lane::say_goodbye() {
  if (!std::exchange(leaving_, true)) feed_->say_goodbye();
}

}  // namespace grove::send
