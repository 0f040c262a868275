#include "clients/gateway/processor_use.h"

#include <sched.h>

#include <ctime>

namespace grove::gateway {
namespace {

constexpr Micros period = 200 * millisecond;
constexpr Micros full_percent = 85;  // Senders that wait for the disk leave the rest.

}  // namespace

bool ProcessorUse::is_full(Micros now) {
  if (now - measured_at_ < period) return is_full_;
  static_assert(CLOCKS_PER_SEC == second);
  const Micros used = std::clock();
  cpu_set_t processors;
  is_full_ = sched_getaffinity(0, sizeof processors, &processors) == 0 &&
             (used - used_) * 100 >= (now - measured_at_) * CPU_COUNT(&processors) * full_percent;
  used_ = used;
  measured_at_ = now;
  return is_full_;
}

}  // namespace grove::gateway
