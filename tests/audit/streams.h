#pragma once

#include "history.h"

namespace audit {

// Holds every `*.sums` file, which has the frames of /v1/sums as a reader got them, against the history and
// against the other files. Then holds windows.txt against them: a line is a reader, a window's first round
// and end, and its count, sum and squares for each series.
void check_streams(const std::filesystem::path& record, const History& history, Findings& findings);

// Holds each line of snapshots.txt against the history. A line is a round, its count, sum and squares for
// each series, and then the sensors that the replica said were missing at that moment.
void check_snapshots(const std::filesystem::path& record, const History& history, Findings& findings);

}  // namespace audit
