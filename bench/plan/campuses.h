#pragma once

#include <chrono>
#include <functional>

#include "model/campus/campus.h"

namespace grove::plan_bench {

// Runs a benchmark's `main`. Each argument is a campus file, or RELAYS:SEED for one generated campus of
// every layout and grouping, with links thin enough to set the bound.
int for_each_campus(int argc, char** argv, const std::function<void(const Campus&)>& measure);

template <class Work>
double milliseconds_for(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace grove::plan_bench
