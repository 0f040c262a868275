#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

namespace grove {

// The least number of processors that the quotas of time allow a cgroup and those above it, rounded down.
// `cgroup` is its folder. Nothing if none has a quota.
std::optional<std::size_t> processor_quota(std::filesystem::path cgroup);
// Half of the processors that this thread may use, or has the time of, and at least one.
std::size_t half_of_the_processors();

// The right to use a processor for reading. There are fewer turns than processors, so however many readers
// there are, the threads that save readings find one free.
class Turns {
 public:
  using Clock = std::chrono::steady_clock;

  explicit Turns(std::function<std::size_t()> count = half_of_the_processors) : count_(std::move(count)) {}

  std::size_t count() const { return count_(); }
  // Waiters get theirs in order of `rank`. Returns false if none came within `patience`.
  bool take(Clock::time_point rank, Clock::duration patience);
  bool take_spare() { return take(Clock::time_point::max(), {}); }
  void give_back();
  // For brief work that does not throw. It runs without a turn rather than let a client go without word.
  void run_soon(const std::function<void()>& work);

 private:
  const std::function<std::size_t()> count_;
  std::mutex mutex_;
  std::size_t taken_ = 0;
  std::multimap<Clock::time_point, std::condition_variable*> waiting_;
};

}  // namespace grove
