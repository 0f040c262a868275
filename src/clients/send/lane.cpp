#include "clients/send/lane.h"

#include <algorithm>
#include <utility>

namespace grove::send {

std::uint32_t Lane::add_sensor(SensorId sensor) {
  sensors_.push_back(sensor);
  open_row_.push_back(Feed::skip);
  return sensors_.size() - 1;
}

void Lane::start(Client& client, const Campus& campus, Report& report, Round first_round) {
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
}

void Lane::close_row(Round round) {
  if (std::exchange(open_readings_, 0) == 0) return;
  queue_.push_back(round);
  queue_.insert(queue_.end(), open_row_.begin(), open_row_.end());
  std::ranges::fill(open_row_, Feed::skip);
  closed_below_ = round + 1;
}

void Lane::pump(Round open_round, Clock::time_point now) {
  if (std::exchange(heard_verdict_, false) || drained()) last_progress_ = now;
  if (!feed_ || leaving_) return;
  // A feed that has stopped answers each row at once, with the reason.
  while (head_ < queue_.size() && (feed_->has_credit(queue_[head_]) || feed_->stopped())) {
    // Leaps has judged the round, and knows more than the feed.
    if (feed_->is_beyond_horizon(queue_[head_])) feed_->skip_to(queue_[head_]);
    feed_->submit(queue_[head_], std::span(queue_).subspan(head_ + 1, sensors_.size()));
    offered_below_ = queue_[head_] + 1;
    head_ += sensors_.size() + 1;
  }
  if (head_ > queue_.size() / 2) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(std::exchange(head_, 0)));
  }
  if (queue_.empty() && open_round > offered_below_ && feed_->attached()) {
    feed_->skip_to(open_round);
    offered_below_ = open_round;
  }
}

void Lane::say_goodbye() {
  if (!std::exchange(leaving_, true)) feed_->say_goodbye();
}

}  // namespace grove::send
