#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// The result of an operator that is not of sets, for two values. A comparison without `bool` gives `kept` if
// it holds, and otherwise no_value.
double apply_operator(const Expression& operation, double left, double right, double kept);

// An operator between two instant vectors of so many steps. Throws Unanswerable if the matching is ambiguous.
void match_vectors(const Expression& operation, std::size_t steps, Operand left, Operand right,
                   Budget& budget, SeriesSink sink);

}  // namespace grove::promql
