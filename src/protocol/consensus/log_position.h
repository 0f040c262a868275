#pragma once

#include <compare>
#include <cstdint>

#include "base/codec.h"
#include "base/units.h"

namespace grove {

using Term = std::uint64_t;

// Ordered as Raft orders logs by their last entries.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
  GROVE_FIELDS(term, index)
};

// What precedes the first entry of every log.
inline constexpr LogPosition log_origin{.term = 1, .index = 1};

// Whether a log that ends there has never held an entry.
constexpr bool is_empty(LogPosition last) { return last.index <= log_origin.index; }

}  // namespace grove
