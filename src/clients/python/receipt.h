#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "grove/client.h"

namespace grove::python {

// One round's values on their way through a BackgroundSender, and then their verdicts. Its cells are in the
// sender's own order, segment after segment.
struct Receipt {
  // What a cell holds if not a Verdict.
  static constexpr std::uint8_t awaited = 0xfe;
  static constexpr std::uint8_t skipped = 0xff;

  Round round = 0;
  std::vector<std::uint64_t> steps;     // Until the feeds have them.
  std::vector<std::uint32_t> readings;  // Likewise: how many each segment has to send.
  std::vector<std::uint8_t> cells;      // Dropped once every sensor is saved.
  bool has_error_code = false;          // One that no feed gets.
  std::size_t saved_count = 0;
  std::atomic<std::size_t> awaited_count = 0;
};

}  // namespace grove::python
