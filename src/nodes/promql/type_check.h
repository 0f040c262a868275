#pragma once

#include "nodes/promql/expression.h"

// Each takes an expression whose operands are checked, and works out its type and its other properties. They
// throw UserError.
namespace grove::promql {

// A sign or an operator.
void check_operation(Expression& operation);
void check_aggregation(Expression& aggregation);
void check_call(Expression& call);

// Whether the results of an operator lose their metric's name.
bool drops_name(const Expression& operation);

}  // namespace grove::promql
