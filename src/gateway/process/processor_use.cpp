#include "gateway/process/processor_use.h"

#include <sched.h>

#include <ctime>
#include <utility>

namespace grove::gateway {
namespace {

// The kernel may add up the time of running threads only every 10 ms.
constexpr Micros shortest_span = 50 * millisecond;

}  // namespace

std::optional<double> ProcessorUse::take(Micros now) {
  if (measured_at_ && now - *measured_at_ < shortest_span) return std::nullopt;
  timespec time{};
  cpu_set_t processors;
  if (clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time) != 0 ||
      sched_getaffinity(0, sizeof processors, &processors) != 0)
    return std::nullopt;
  const Micros used = time.tv_sec * second + time.tv_nsec / 1000;
  const Micros used_before = std::exchange(used_, used);
  const std::optional<Micros> since = std::exchange(measured_at_, now);
  if (!since) return std::nullopt;
  return static_cast<double>(used - used_before) /
         static_cast<double>((now - *since) * CPU_COUNT(&processors));
}

}  // namespace grove::gateway
