#pragma once

#include <condition_variable>
#include <functional>
#include <string>
#include <thread>

#include "base/units.h"

namespace grove {

// Work that a thread of its own does after each pause, or sooner if it is woken. A failure waits for the next
// turn.
class Chore {
 public:
  using Work = std::function<void(const std::stop_token&)>;

  // `name` completes "cannot ...".
  Chore(std::string name, Micros pause, Work work);

  // For any thread.
  void wake();
  // Why its last turn failed, or nothing.
  std::string trouble() const;

 private:
  void run(const std::stop_token& stop);

  const std::string name_;
  const std::chrono::microseconds pause_;
  const Work work_;
  mutable std::mutex mutex_;
  std::condition_variable_any woken_;
  bool is_woken_ = false;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace grove
