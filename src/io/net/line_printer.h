#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>

#include "base/units.h"

namespace grove {

// Lines on their way to standard output or error, whose reader may stop reading. Thread-safe.
class LinePrinter {
 public:
  static constexpr std::size_t max_bytes = std::size_t{8} << 20;
  static constexpr Micros patience = 2 * second;

  // Hears how many lines were dropped, once the reader has caught up. It returns any line to print.
  using OnDropped = std::function<std::string(std::uint64_t)>;

  LinePrinter(int descriptor, OnDropped on_dropped)
      : descriptor_(descriptor), on_dropped_(std::move(on_dropped)) {}
  ~LinePrinter();

  // Waits for a reader that has kept up, so that a crash loses no line. For one that has not, the lines are
  // kept, or dropped if too many are.
  void print(std::string_view lines);
  // Writes as many of the kept lines as the reader takes at once. Returns whether that was all.
  bool catch_up();

 private:
  void write_until(Micros deadline);

  const int descriptor_;
  const OnDropped on_dropped_;
  std::mutex mutex_;
  std::string unwritten_;
  std::uint64_t dropped_ = 0;  // Since the reader last caught up.
};

// For a printer of a log.
std::string tell_of_unprinted_lines(std::uint64_t count);

}  // namespace grove
