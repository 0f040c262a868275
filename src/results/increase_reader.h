#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "results/counter_rules.h"
#include "results/meter_rows.h"

namespace grove {

struct Increase {
  Decimal amount;
  std::uint64_t readings = 0;       // Whose rises it has.
  std::uint32_t heard_meters = 0;   // With a reading.
  std::uint32_t silent_meters = 0;  // In service at the window's end, and without one.
};

// Adds up the stored rises, and works out those of later rounds. It serves one timeline, on one thread.
class IncreaseReader {
 public:
  // By window, and within that by group. Throws store::DamagedBlock and Cancelled.
  std::vector<Increase> read(const MeterRows& rows);

 private:
  class Batch;

  // A counter's state before a round, up to which no reading can be added.
  struct Bookmark {
    Round round = 0;
    CounterState state;
  };
  // So that a stream reads each round once. One is among the final rounds, and the other may be ahead of
  // them.
  using Bookmarks = std::array<Bookmark, 2>;

  absl::flat_hash_map<std::uint32_t, Bookmarks> bookmarks_;  // By counter.
};

}  // namespace grove
