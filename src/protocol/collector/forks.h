#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/history_id.h"

namespace grove {

// What a log had of a history when a restore or an override began the next. That history may have had more.
struct Fork {
  HistoryId history = 0;
  Round final_below = 0;
  SeriesId series = 0;

  GROVE_FIELDS(history, final_below, series)
};

// Nothing if the log does not stem from that history, or left it before 0.9.0.
inline std::optional<Fork> fork_from(HistoryId history, const std::vector<Fork>& forks) {
  const auto found = std::ranges::find(forks, history, &Fork::history);
  return found == forks.end() ? std::nullopt : std::optional(*found);
}

}  // namespace grove
