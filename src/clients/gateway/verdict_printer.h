#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

#include "base/units.h"

namespace grove::gateway {

// Verdict lines on their way to standard output, whose reader may stop reading. Thread-safe.
class VerdictPrinter {
 public:
  static constexpr std::size_t max_bytes = std::size_t{8} << 20;
  static constexpr Micros patience = 2 * second;

  ~VerdictPrinter();

  // Waits for a reader that has kept up, so that a crash loses no line. For one that has not, the lines are
  // kept, or dropped if too many are.
  void print(std::string_view lines);
  // Writes as many of the kept lines as the reader takes at once.
  void catch_up();

 private:
  void write_until(Micros deadline);

  std::mutex mutex_;
  std::string unwritten_;
  std::uint64_t dropped_ = 0;  // Since the reader last caught up.
};

}  // namespace grove::gateway
