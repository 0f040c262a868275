#pragma once

#include "base/bytes.h"
#include "model/campus/campus.h"
#include "results/totals.h"

// A table's sums, coded as one partial of the log, and its extremes.
namespace grove {

// The table has at most max_partial_rounds and some reading. `campus` has all of its series.
Bytes encode_fold(const RoundTable& table, const Campus& campus);
// Fills an empty table that has some of those rounds. False if that lacks a series. Throws MalformedInput.
bool decode_fold(ByteView stored, RoundTable& table);

}  // namespace grove
