#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/units.h"

namespace grove {

class EventLoop;
class Timer;

// A heap of timers that knows where each one is, so that moving a timer allocates nothing.
class TimerQueue {
 public:
  Micros next_due() const;
  // Earliest first, then oldest. A timer that a callback sets to a time already past waits for the next call.
  void fire_due(Micros now);

 private:
  friend class Timer;

  struct Entry {
    Micros due;
    std::uint64_t serial;
    Timer* timer;

    bool operator<(const Entry& other) const {
      return std::tie(due, serial) < std::tie(other.due, other.serial);
    }
  };

  void insert(Timer& timer, Micros due);
  void remove(Timer& timer);
  void settle(std::size_t position, Entry entry);

  std::vector<Entry> heap_;
  std::vector<Timer*> firing_;  // Null where a timer was set again or destroyed before its turn.
  std::uint64_t timers_made_ = 0;
};

// Calls back once on the loop, at or after the time last set. The callback must not destroy its timer.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { set(never); }

  // On EventLoop::now()'s clock. 0 is the end of this turn's events, and `never` cancels.
  void set(Micros due);
  Micros due() const { return due_; }

 private:
  friend class TimerQueue;

  TimerQueue& queue_;
  std::function<void()> callback_;
  std::uint64_t serial_;
  Micros due_ = never;
  std::size_t position_ = 0;  // In heap_, or in firing_.
  bool firing_ = false;
};

}  // namespace grove
