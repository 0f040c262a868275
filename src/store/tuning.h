#pragma once

#include <cstddef>

#include "base/units.h"

namespace grove::store {

// How a store cuts its data. Readers need none of it. Replicas write equal files only if they agree on it.
// Tests shrink these, so that little data reaches every path.
struct Tuning {
  std::size_t chunk_cells = 512;
  std::size_t page_bytes = 4096;
  // A tail is sealed at this size, and when the log's time passes a multiple of this period.
  std::size_t tail_bytes = 128 << 20;
  Micros tail_period = 300 * second;
  // A partition spans so many cells of all series together, but at least so many slots.
  std::uint64_t partition_cells = 1 << 28;
  std::uint64_t min_partition_slots = 64;
};

}  // namespace grove::store
