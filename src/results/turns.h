#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "store/reuse.h"

namespace grove {

// The least number of processors that the quotas of time allow a cgroup and those above it, rounded down.
// `cgroup` is its folder. Nothing if none has a quota.
std::optional<std::size_t> processor_quota(std::filesystem::path cgroup);
// Half of the processors that this thread may use, or has the time of, and at least one.
std::size_t half_of_the_processors();

// The right to use a processor for reading. There are fewer turns than processors, so however many readers
// there are, the threads that save readings find one free.
class Turns final : public store::SpareProcessors {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds longest{5};
  // However many short readers wait, long ones get about one in so many of all turns' time.
  static constexpr int long_share = 4;

  explicit Turns(std::function<std::size_t()> count = half_of_the_processors) : count_(std::move(count)) {}

  std::size_t count() const { return count_(); }
  // Returns false if none came within `patience`. Short readers go before long ones, except for a share that
  // keeps those moving. Among each kind, waiters get theirs in order of `rank`.
  bool take(Clock::time_point rank, Clock::duration patience, bool is_long = false);
  bool take_spare() override { return take(Clock::time_point::max(), {}); }
  void give_back() override;
  std::size_t waiting() const { return waiting_; }
  bool is_wanted() const override { return waiting_ != 0; }
  // For brief work that does not throw. It runs without a turn rather than let a client go without word.
  void run_soon(const std::function<void()>& work);

 private:
  struct Waiter {
    std::condition_variable woken;
    bool sleeps = false;
    bool has_turn = false;
  };
  using Queue = std::multimap<Clock::time_point, Waiter*>;

  // While anyone waits, all turns are taken.
  void hand_out();

  const std::function<std::size_t()> count_;
  std::mutex mutex_;
  std::size_t taken_ = 0;
  std::size_t most_ = 0;  // As of the last take().
  Queue short_;
  Queue long_;
  std::atomic<std::size_t> waiting_ = 0;  // Those in both that sleep.
  Clock::time_point long_is_due_;
  bool was_long_ = false;  // The last to get a turn.
};

}  // namespace grove
