#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace grove {

// Threads that help the one which made them with jobs of a few milliseconds, too short to start threads for.
// The owner works too, and waits only for tasks that a helper has begun. So helpers that get no processor
// cost it next to nothing.
class Crew {
 public:
  // A thread has at most one crew.
  explicit Crew(std::size_t helpers);
  Crew(const Crew&) = delete;
  ~Crew();

  // Calls work(0) to work(count - 1), with the help of the calling thread's crew if it has one. After a
  // failure it begins no more, and throws that. A task must not call it.
  static void share(std::size_t count, const std::function<void(std::size_t)>& work);

 private:
  void help(const std::stop_token& stop);
  void do_tasks(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable_any has_tasks_;
  std::condition_variable is_done_;
  const std::function<void(std::size_t)>* work_ = nullptr;
  std::size_t next_ = 0;
  std::size_t end_ = 0;
  std::size_t running_ = 0;
  std::exception_ptr failure_;
  std::vector<std::jthread> helpers_;
};

}  // namespace grove
