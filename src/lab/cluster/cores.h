#pragma once

#include <span>
#include <vector>

namespace grove::lab {

// The cores on which the calling thread may run, in order.
std::vector<unsigned> allowed_cores();

// Keeps the calling thread on these cores while it lives. Threads and processes that are started meanwhile
// stay on them for good. With no cores it does nothing.
class OnCores {
 public:
  explicit OnCores(std::span<const unsigned> cores);
  OnCores(const OnCores&) = delete;
  OnCores& operator=(const OnCores&) = delete;
  ~OnCores();

 private:
  const std::vector<unsigned> before_ = allowed_cores();
};

}  // namespace grove::lab
