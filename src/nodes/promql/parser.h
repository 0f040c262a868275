#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// A dashboard's variable may put the names of thousands of buildings into each selector.
inline constexpr std::size_t max_query_bytes = std::size_t{256} << 10;

// These throw UserError with the place and the reason.
Expression parse(std::string_view query);
// Only a selector, without a range or a time.
std::vector<Matcher> parse_selector(std::string_view text);

}  // namespace grove::promql
