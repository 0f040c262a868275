#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// `parameters` has a value for each step, which only quantile, topk and bottomk read. Groups come in the
// order of their first series. Throws Unanswerable.
void aggregate(const Expression& aggregation, std::span<const double> parameters, Operand operand,
               Budget& budget, SeriesSink sink);

// Puts series of one step in order of their values, with NaN last. Equal ones keep their order.
void sort_by_value(std::span<Series> series, bool descends);

}  // namespace grove::promql
