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

bool Turns::take(Clock::time_point rank, Clock::duration patience) {
  const std::size_t most = count();
  std::condition_variable woken;
  std::unique_lock lock(mutex_);
  const auto place = waiting_.emplace(rank, &woken);
  const auto is_next = [&] { return place == waiting_.begin() && taken_ < most; };
  const bool has_come = is_next() || (patience.count() > 0 && woken.wait_for(lock, patience, is_next));
  waiting_.erase(place);
  if (has_come) ++taken_;
  if (!waiting_.empty() && taken_ < most) waiting_.begin()->second->notify_one();
  return has_come;
}

void Turns::run_soon(const std::function<void()>& work) {
  const bool has_turn = take(Clock::now(), brief_patience);
  work();
  if (has_turn) give_back();
}

void Turns::give_back() {
  const std::lock_guard lock(mutex_);
  --taken_;
  if (!waiting_.empty()) waiting_.begin()->second->notify_one();
}

}  // namespace grove
