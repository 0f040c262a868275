#pragma once

#include <optional>
#include <string>

#include "clients/send/dialect.h"
#include "clients/send/timeline.h"

// A campus's holds and rounds were chosen for its live readings, and may not suit an input. These say why it
// would then give other sums than its rows do, and which option settles that.
namespace grove::send {

// The input has fewer values than the holds expect, so that some sensors of a series would count more often.
std::optional<std::string> skew_by_holds(const Campus& campus, const Survey& survey,
                                         const Timeline& timeline);

// A reading from just after a local midnight would count in a round that began the day before.
std::optional<std::string> skew_of_days(const Campus& campus, const Survey& survey, const Timeline& timeline,
                                        const Dialect& dialect);

}  // namespace grove::send
