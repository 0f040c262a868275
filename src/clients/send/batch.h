#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "grove/verdict.h"

namespace grove::send {

// A round's number, or a time in microseconds since 1970.
using Moment = std::int64_t;
// Stands for the time of a row whose clock cannot be right.
inline constexpr Moment no_time = -1;

// One reading of the input.
struct Entry {
  Moment moment = 0;
  std::uint64_t steps = 0;
  SensorId sensor = 0;  // For an unknown sensor, an index into Batch::unknown_names.
  std::optional<Verdict> refusal;
  bool ends_hold = false;  // Its sensor's next row has a wrong time, and is sorted elsewhere.

  bool known() const { return refusal != Verdict::unknown_sensor; }
};

struct Batch {
  // What follows these entries.
  enum class Then : std::uint8_t { more, brief_pause, long_pause, end };

  std::vector<Entry> entries;
  std::vector<std::string> unknown_names;
  std::vector<std::string> notes;  // For the user.
  bool timed = false;              // Whether the moments are times.
  std::optional<std::uint64_t> first_line_out_of_order;
  Then then = Then::more;
  std::string failure;  // Why the input ends early, if it does.

  void append(Batch later);
  // By moment. Entries of one moment keep their order, which decides between duplicates.
  void sort();
};

}  // namespace grove::send
