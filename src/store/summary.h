#pragma once

#include <absl/functional/function_ref.h>

#include "base/codec.h"
#include "store/cells.h"

// Some figures depend on the order of readings, or on whole rounds, so the coarser levels cannot give them.
// A flush works them out for the rounds that have become final, and stores them as cells of further series.
namespace grove::store {

class Snapshot;

inline constexpr std::size_t summaries_family = 3;

struct SummaryProgress {
  Round end = 0;  // The rounds before it are summarized. Retention keeps all others.
  Bytes state;    // What the summarizer needs to go on from there.

  GROVE_FIELDS(end, state)
};

class Summarizer {
 public:
  using Add = absl::FunctionRef<void(SeriesId, const Run&)>;

  virtual ~Summarizer() = default;
  // Goes on from the progress in the snapshot's manifest, and adds series of the family in rising order.
  // Throws DamagedBlock.
  virtual SummaryProgress summarize(const Snapshot& snapshot, Add add) const = 0;
};

}  // namespace grove::store
