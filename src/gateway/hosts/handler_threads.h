#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <list>

namespace grove::gateway {

// Runs each task at once on a thread of its own, so tasks may wait for one another. A thread stays for a
// while after its task, since starting one costs more than a small request does. For one owner's thread.
class HandlerThreads {
 public:
  HandlerThreads() = default;
  HandlerThreads(const HandlerThreads&) = delete;
  // Waits for all tasks.
  ~HandlerThreads();

  void run(std::packaged_task<void()> task);

 private:
  void serve();

  std::mutex mutex_;
  std::condition_variable changed_;
  // Each has a thread that is idle or starting.
  std::deque<std::packaged_task<void()>> tasks_;
  std::size_t idle_count_ = 0;
  bool is_ending_ = false;
  std::list<std::future<void>> threads_;
};

}  // namespace grove::gateway
