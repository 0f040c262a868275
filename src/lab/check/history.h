#pragma once

#include <vector>

#include "lab/check/record.h"

namespace grove::check {

// All records of one run.
struct History {
  LoadRecord load;
  std::vector<FinalsRecord> passes;  // At least one. The first was followed live, and gives the times.
};

// Throws UserError unless the records are of one run, cover each sensor once, and include results.
History join_records(std::vector<Record> records);

// Holds every pass over the results against what the sources heard, and adds what the records noted.
Problems find_problems(const History& history);

}  // namespace grove::check
