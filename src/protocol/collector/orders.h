#pragma once

#include <vector>

#include "planner/plan.h"
#include "protocol/wire/messages.h"

namespace grove {

// A link counts only if both its ends were reached and each heard the other.
LinkRates rates_from_reports(const Campus& campus, const std::vector<LinkReport>& reports);

// Each node's part of a plan, by node. Relays with no path have no trees. The floor is left at 0.
std::vector<Orders> orders_for(const Campus& campus, const LinkRates& rates, const Plan& plan);

}  // namespace grove
