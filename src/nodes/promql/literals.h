#pragma once

#include <optional>

#include "nodes/promql/series.h"

// Numbers and lengths of time as Prometheus reads and writes them.
namespace grove::promql {

// Decimal, octal after a 0, hexadecimal after 0x, Inf or NaN. Nothing if it is none, or out of range.
std::optional<double> number_in(std::string_view text);
// Such as 1h30m, with falling units from y to ms. Nothing if it is none, or longer than 292 years.
std::optional<Millis> duration_in(std::string_view text);
// To the nearest millisecond. Nothing if it is further away than furthest_time.
std::optional<Millis> time_from_seconds(double seconds);

// The fewest digits that read back the same, without an exponent.
void append_plain(std::string& out, double value);
// Likewise, but with an exponent if it is very small or large.
void append_value(std::string& out, double value);
void append_seconds(std::string& out, Millis time);

}  // namespace grove::promql
