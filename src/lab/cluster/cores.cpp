#include "lab/cluster/cores.h"

#include <sched.h>

#include <cerrno>
#include <system_error>

namespace grove::lab {
namespace {

bool move_to(std::span<const unsigned> cores) {
  cpu_set_t set{};
  for (const unsigned core : cores) CPU_SET(core, &set);
  return sched_setaffinity(0, sizeof set, &set) == 0;
}

}  // namespace

std::vector<unsigned> allowed_cores() {
  cpu_set_t set{};
  if (sched_getaffinity(0, sizeof set, &set) != 0)
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

OnCores::OnCores(std::span<const unsigned> cores) {
  if (!cores.empty() && !move_to(cores))
    throw std::system_error(errno, std::generic_category(), "sched_setaffinity");
}

OnCores::~OnCores() { move_to(before_); }

}  // namespace grove::lab
