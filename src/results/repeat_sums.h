#pragma once

#include <absl/functional/function_ref.h>

#include "model/campus/campus.h"
#include "model/moments/supplement.h"
#include "store/cells.h"

namespace grove {

// Adds up repeats of one series. Visits, in order, stretches of rounds that each have the same cell. The time
// goes by the number of repeats, whatever their lengths.
void for_each_stretch(std::span<const Repeat> repeats, const Metric& metric,
                      absl::FunctionRef<void(RoundRange, const store::Cell&)> visit);

// Adds the cell so many times to the one at `index`.
void add_times(store::Cells& cells, std::size_t index, const store::Cell& cell, std::uint64_t times);

}  // namespace grove
