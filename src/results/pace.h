#pragma once

#include <functional>
#include <stop_token>

#include "results/turns.h"

namespace grove {

// One reader's progress. Its work is cut into steps, and between them it takes turns with other readers,
// tells its client that it is alive, and notices if the client has left. For one thread.
class Pace {
 public:
  // `keep_alive` is called at each step and while it waits for a turn. It may call rest().
  Pace(
      Turns& turns, std::stop_token cancellation, std::function<void()> keep_alive = [] {})
      : turns_(turns), cancellation_(std::move(cancellation)), keep_alive_(std::move(keep_alive)) {}
  Pace(const Pace&) = delete;
  ~Pace() { rest(); }

  // Returns with a turn, so never call it under a lock. Throws Cancelled.
  void step();
  // Call it before waiting for anything slow, such as a client. The next step takes a turn again.
  void rest();

 private:
  using Clock = Turns::Clock;

  Turns& turns_;
  std::stop_token cancellation_;
  std::function<void()> keep_alive_;
  bool has_turn_ = false;
  Clock::time_point since_;  // Its turn or its rest began then.
  Clock::duration used_{};
};

}  // namespace grove
