#pragma once

#include <span>

#include "model/moments/partial.h"
#include "protocol/rows/cells.h"

namespace grove {

// Neighbouring sensors of one metric, in some rows.
struct SensorColumns {
  const Cell* first = nullptr;
  std::size_t row_cells = 0;
  std::size_t sensors = 0;
  unsigned cells_each = 0;
};

// Adds each row's readings to its record, and returns the largest reading. The records may have wrapped if
// that is out of its metric's range. Throws MalformedInput if only a part of a reading is there.
template <class Word>
std::uint64_t add_readings(SensorColumns columns, std::span<BasicRecord<Word>> records);

}  // namespace grove
