#pragma once

#include <vector>

#include "planner/plan.h"
#include "protocol/wire/messages.h"

namespace grove {

// The largest window whose records a relay can afford to hold. A tempo has at most the usual one, and credit
// may grow to the other when the measured rate or long frames call for that.
struct WindowLimits {
  std::uint32_t usual = 0;
  std::uint32_t most = 0;
};
WindowLimits window_limits(const Campus& campus, const SeriesRuns& runs);

// A link counts only if both its ends were reached and each heard the other.
LinkRates rates_from_survey(const Campus& campus, const Echo& findings);

// The rates to plan with. Only a full link can be measured, so if links are slow in several places, others
// probably are too, and a plan that leaned on those would be worse than the old.
LinkRates presumed_rates(const Campus& campus, LinkRates rates);
// Of the links that a node which was reached has heard, and whose other end was not reached or has missed
// them. That end's echo was lost and its data may still come, or one of the reports is old.
RoundSet ends_of_half_heard_links(const Campus& campus, const Echo& findings);

// Each node's part of a plan, by node. Relays with no path have no trees. The tempo suits the plan's rate,
// or `least_rounds_per_s` if that is higher.
std::vector<Orders> orders_for(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates,
                               const Plan& plan, double least_rounds_per_s = 0);

}  // namespace grove
