#pragma once

#include <vector>

#include "planner/plan.h"
#include "protocol/wire/messages.h"

namespace grove {

// A link counts only if both its ends were reached and each heard the other.
LinkRates rates_from_survey(const Campus& campus, const Echo& findings);

// Whether a relay that was reached has heard one that was not: its echo was lost, but its data may still
// come.
bool has_half_heard_relay(const Campus& campus, const Echo& findings);

// Each node's part of a plan, by node. Relays with no path have no trees. The tempo suits the plan's rate,
// or `least_rounds_per_s` if that is higher.
std::vector<Orders> orders_for(const Campus& campus, const LinkRates& rates, const Plan& plan,
                               double least_rounds_per_s = 0);

}  // namespace grove
