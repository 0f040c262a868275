#pragma once

#include <vector>

#include "model/moments/round_set.h"

namespace grove::format_9 {

// Keeps a lease, and the Welcome that lists its late rounds, small under an overload that never ends.
inline constexpr std::size_t max_late_ranges = 4096;

// Lists as late the rounds before `end` that a lease is about to skip. It has those in `held`.
void add_skipped(std::vector<RoundRange>& late, const RoundSet& held, Round end);

}  // namespace grove::format_9
