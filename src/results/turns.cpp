#include "results/turns.h"

#include <sched.h>

#include <algorithm>

namespace grove {

std::size_t half_of_the_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return std::max(1, CPU_COUNT(&allowed) / 2);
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

void Turns::give_back() {
  const std::lock_guard lock(mutex_);
  --taken_;
  if (!waiting_.empty()) waiting_.begin()->second->notify_one();
}

}  // namespace grove
