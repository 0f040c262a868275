#pragma once

#include "base/codec.h"
#include "base/history_id.h"

namespace grove::format_9 {

// What a log had of a history when a restore or an override began the next. That history may have had more.
struct Fork {
  HistoryId history = 0;
  Round final_below = 0;
  SeriesId series = 0;

  GROVE_FIELDS(history, final_below, series)
};

}  // namespace grove::format_9
