#include "io/net/timer.h"

#include "base/assert.h"
#include "io/net/event_loop.h"

namespace grove {

Micros TimerQueue::next_due() const {
  if (!firing_.empty()) return 0;  // A callback threw.
  return heap_.empty() ? never : heap_.front().due;
}

void TimerQueue::fire_due(Micros now) {
  while (!heap_.empty() && heap_.front().due <= now) {
    Timer& timer = *heap_.front().timer;
    remove(timer);
    timer.firing_ = true;
    timer.position_ = firing_.size();
    firing_.push_back(&timer);
  }
  for (Timer* timer : firing_) {
    if (timer == nullptr) continue;
    timer->set(never);
    timer->callback_();
  }
  firing_.clear();
}

void TimerQueue::insert(Timer& timer, Micros due) {
  heap_.emplace_back();
  settle(heap_.size() - 1, {due, timer.serial_, &timer});
}

void TimerQueue::remove(Timer& timer) {
  GROVE_ASSERT(timer.position_ < heap_.size() && heap_[timer.position_].timer == &timer);
  const Entry last = heap_.back();
  heap_.pop_back();
  if (last.timer != &timer) settle(timer.position_, last);
}

// Puts `entry` where it belongs, starting from the hole at `position`.
void TimerQueue::settle(std::size_t position, Entry entry) {
  const auto fill_hole_from = [&](std::size_t from) {
    heap_[position] = heap_[from];
    heap_[position].timer->position_ = position;
    position = from;
  };
  while (position > 0 && entry < heap_[(position - 1) / 2]) fill_hole_from((position - 1) / 2);
  for (std::size_t child = 0; (child = 2 * position + 1) < heap_.size();) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (!(heap_[child] < entry)) break;
    fill_hole_from(child);
  }
  heap_[position] = entry;
  entry.timer->position_ = position;
}

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : queue_(loop.timers_), callback_(std::move(callback)), serial_(++queue_.timers_made_) {}

void Timer::set(Micros due) {
  if (due == due_ || (firing_ && due < due_)) return;
  if (firing_) {
    queue_.firing_[position_] = nullptr;
    firing_ = false;
    if (due != never) queue_.insert(*this, due);
  } else if (due_ == never) {
    queue_.insert(*this, due);
  } else if (due == never) {
    queue_.remove(*this);
  } else {
    queue_.settle(position_, {due, serial_, this});
  }
  due_ = due;
}

}  // namespace grove
