#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// A call of label_replace or label_join. Throws Unanswerable.
void relabel(const Expression& call, Operand operand, Budget& budget, SeriesSink sink);

// Those of the series that `absent` gives for this argument.
Labels labels_of_absent(const Expression& argument);

}  // namespace grove::promql
