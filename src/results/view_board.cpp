#include "results/view_board.h"

namespace grove {

void ViewBoard::update(absl::FunctionRef<void(View&)> change) {
  std::unique_lock lock(mutex_);
  change(next_);
  const View before = shown_;  // Its files and tails are freed after the lock.
  auto snapshot = std::make_shared<const store::Snapshot>(store_.snapshot());
  if (snapshot->applied() == next_.applied) shown_ = next_;
  if (snapshot->applied() == shown_.applied) {
    shown_.first_round = snapshot->manifest().horizon.rounds;
    shown_.snapshot = std::move(snapshot);
  }
  const bool has_advanced = shown_.final_below != before.final_below;
  lock.unlock();
  if (has_advanced) advanced_.notify_all();
}

bool ViewBoard::is_current() const {
  const std::lock_guard lock(mutex_);
  return shown_.applied == next_.applied;
}

View ViewBoard::view() const {
  const std::lock_guard lock(mutex_);
  return shown_;
}

View ViewBoard::wait_for_final(Round round, Micros timeout) const {
  std::unique_lock lock(mutex_);
  advanced_.wait_for(lock, std::chrono::microseconds(timeout), [&] { return shown_.final_below > round; });
  return shown_;
}

}  // namespace grove
