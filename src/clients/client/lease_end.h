#pragma once

#include <optional>

#include "grove/verdict.h"

namespace grove {

// Whether a segment that stopped for this reason is past its lease, rather than refused one. A restart goes
// on without it, since its other segments may still have readings to deliver.
inline bool is_end_of_lease(std::optional<Verdict> reason) {
  return !reason || reason == Verdict::fenced || reason == Verdict::retired || reason == Verdict::expired;
}

}  // namespace grove
