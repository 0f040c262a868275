#pragma once

#include <optional>

#include "lab/check/figures.h"
#include "model/campus/campus.h"

namespace grove::bench {

// The flow bound in rounds/s if readings and records had these sizes. A link or segment that was not measured
// takes the mean of its kind. Nothing if none was measured.
std::optional<double> bound_at_sizes(const Campus& campus, const check::CodedSizes& sizes);

// The figures of check::figures_of, and those that need the campus.
check::Figures figures_on(const Campus& campus, const check::History& history, double bound);

}  // namespace grove::bench
