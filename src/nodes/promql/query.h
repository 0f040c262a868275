#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// An expression, and the times at which it is evaluated.
struct Query {
  // The steps at which an expression is worked out: only the first, if all would give the same. Prometheus
  // does that even in a subquery without a step, which shows in its errors.
  static Steps distinct_steps(const Expression& expression, Steps steps);
  // For a selector or a subquery that is evaluated at these steps: where its ranges end.
  Steps ends_of(const Expression& selection, Steps own) const;
  Millis range_of(const Expression& selection) const {
    return selection.range != 0 ? selection.range : lookback;
  }
  // The steps of a subquery's own expression. Throws Unanswerable if they are too many.
  Steps steps_within(const Expression& subquery, Steps own) const;
  Read read_of(const Expression& selector, Steps own) const;

  // All that evaluating it will ask of its source. Throws Unanswerable.
  std::vector<Read> reads() const;

  Expression expression;
  Steps steps;
  Millis lookback = 0;
  bool is_instant = true;
};

}  // namespace grove::promql
