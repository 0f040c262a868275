#include "results/turns.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

namespace grove {
namespace {

constexpr std::chrono::milliseconds brief_patience{250};

std::filesystem::path own_cgroup() {
  std::ifstream list("/proc/self/cgroup");
  std::string line;
  while (std::getline(list, line) && !line.starts_with("0::")) {
  }
  return "/sys/fs/cgroup" + (list ? line.substr(3) : "");
}

}  // namespace

std::optional<std::size_t> processor_quota(std::filesystem::path cgroup) {
  std::optional<std::size_t> least;
  for (; cgroup.has_relative_path(); cgroup = cgroup.parent_path()) {
    std::size_t time = 0;  // Or "max".
    std::size_t period = 0;
    if (std::ifstream(cgroup / "cpu.max") >> time >> period && period != 0)
      least = std::min(least.value_or(SIZE_MAX), time / period);
  }
  return least;
}

std::size_t half_of_the_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  static const std::size_t quota = processor_quota(own_cgroup()).value_or(SIZE_MAX);
  return std::max<std::size_t>(1, std::min<std::size_t>(CPU_COUNT(&allowed), quota) / 2);
}

void Turns::hand_out() {
  while (taken_ < most_ && !(short_.empty() && long_.empty())) {
    const bool is_long = !long_.empty() && (short_.empty() || (!was_long_ && Clock::now() >= long_is_due_));
    was_long_ = is_long;
    if (is_long) long_is_due_ = Clock::now() + Clock::duration(longest) * long_share / most_;
    Queue& queue = is_long ? long_ : short_;
    Waiter& next = *queue.begin()->second;
    queue.erase(queue.begin());
    ++taken_;
    if (next.sleeps) --waiting_;
    next.has_turn = true;
    next.woken.notify_one();
  }
}

bool Turns::take(Clock::time_point rank, Clock::duration patience, bool is_long) {
  const std::size_t most = count();
  Waiter waiter;
  std::unique_lock lock(mutex_);
  most_ = most;
  Queue& queue = is_long ? long_ : short_;
  const auto place = queue.emplace(rank, &waiter);
  hand_out();
  if (!waiter.has_turn && patience.count() > 0) {
    ++waiting_;
    waiter.sleeps = true;
    waiter.woken.wait_for(lock, patience, [&] { return waiter.has_turn; });
    if (!waiter.has_turn) --waiting_;
  }
  if (!waiter.has_turn) queue.erase(place);
  return waiter.has_turn;
}

void Turns::run_soon(const std::function<void()>& work) {
  const bool has_turn = take(Clock::now(), brief_patience);
  work();
  if (has_turn) give_back();
}

void Turns::give_back() {
  const std::lock_guard lock(mutex_);
  --taken_;
  hand_out();
}

}  // namespace grove
