#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "io/storage/log_reader.h"

namespace grove {

// Reads the whole log slowly, after each start and then daily. Damage is then found while the other
// replicas still have sound copies, and not when someone first asks for those rounds.
class Scrubber {
 public:
  // Keeps the reference.
  explicit Scrubber(const LogReader& log);

  // A pass ends at the last index that was given before it began.
  void set_applied(LogIndex index) { applied_ = index; }

 private:
  void run(const std::stop_token& stop);
  void read_through(LogIndex last, const std::stop_token& stop);
  void pause(std::chrono::milliseconds duration, const std::stop_token& stop);

  const LogReader& log_;
  std::atomic<LogIndex> applied_ = 0;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace grove
