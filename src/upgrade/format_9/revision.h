#pragma once

#include "base/codec.h"
#include "base/history_id.h"

namespace grove::format_9 {

// Orders what the collector has told one gateway. It rises through restores too.
struct Revision {
  HistoryId history = 0;
  std::uint64_t number = 0;

  Revision next_in(HistoryId present_history) const { return {present_history, number + 1}; }
  auto operator<=>(const Revision&) const = default;
  GROVE_FIELDS(history, number)
};

}  // namespace grove::format_9
