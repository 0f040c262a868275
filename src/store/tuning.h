#pragma once

#include <cstddef>

#include "base/units.h"

namespace grove::store {

// How a store cuts its data. Readers need none of it. Replicas write equal files only if they agree on it.
// Tests shrink these, so that little data reaches every path.
struct Tuning {
  // Chunks have about so many cells: from three quarters to one and a half times that, where there are
  // enough.
  std::size_t chunk_cells = 512;
  std::size_t page_bytes = 4096;
  // A tail is sealed at this size, and when the log's time passes a multiple of this period.
  std::size_t tail_bytes = 128 << 20;
  Micros tail_period = 300 * second;
  // A partition has room for about so many cells. It spans a least time, or sparse readings would leave many
  // small files. A short retention cuts it down, to no fewer than so many slots.
  std::uint64_t partition_cells = 1 << 28;
  Micros min_partition_time = 86'400 * second;
  std::uint64_t min_partition_slots = 64;
  // This bounds a merge's time and spare disk space, and what a backup copies again.
  std::uint64_t max_merge_bytes = 1 << 30;

  // The most that one flush or merge keeps busy. The files do not depend on it.
  std::size_t threads = 1;

  // What one of those threads takes on at a time.
  std::size_t task_cells() const { return 64 * chunk_cells; }
};

}  // namespace grove::store
