#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>

#include "lab/check/history.h"

namespace grove::check {

using Figures = nlohmann::ordered_json;

// The figures of a run, as docs/dev/benchmarking.md lists them. `bound` is in rounds/s.
Figures figures_of(const History& history, double bound);

// The figures for people, with any "faults" that `grove bench` has added.
std::string describe(const Figures& figures);

// From `fault_at` until final results flow again, at 90% or more of the rate before over the next second.
std::optional<Micros> time_until_rate_is_back(const History& history, Micros fault_at);

// In milliseconds; null if it is infinite or there were no waits.
Figures wait_ms(const WaitHistogram& waits, double quantile);

double rounded(double value, int decimals = 2);
Figures in_seconds(Micros time);

// Whether the last quarter of `values` is at most a fifth plus `slack` above the first quarter.
bool is_level(std::span<const double> values, double slack);

}  // namespace grove::check
