#pragma once

#include "base/codec.h"

namespace grove::journal {

enum class Tenure : std::uint8_t {
  stays,
  dismissed,  // It takes readings until it has a successor.
  going,
  last = going
};

// The indexes of some records, or 0 for none.
struct RecordSpan {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  bool operator==(const RecordSpan&) const = default;
  GROVE_FIELDS(first, last)
};

// What a host would do as the primary.
struct Intent {
  bool has_inputs = true;  // All of the gateway's.
  Tenure tenure = Tenure::stays;
  bool was_long_away = false;  // So it would first ask whether it has been retired.
  bool has_some_inputs = true;
  bool lacks_sensors = false;         // Another host would serve all of its sensors, and more.
  bool has_unserved_sensors = false;  // Its primary does not serve them.
  Bytes task;                         // What it would serve. The journal only passes this and the rest on.
  bool is_crowded = false;            // Its disk has little room left beside its copy.
  RecordSpan refusals;                // From a primary: where the passages begin that have refused readings.

  bool operator==(const Intent&) const = default;
  GROVE_FIELDS(has_inputs, tenure, was_long_away, has_some_inputs, lacks_sensors, has_unserved_sensors, task,
               is_crowded, refusals)
};

}  // namespace grove::journal
