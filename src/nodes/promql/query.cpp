#include "nodes/promql/query.h"

#include <fmt/format.h>

namespace grove::promql {
namespace {

// Each level of a query has a series of this length in hand.
constexpr Millis max_subquery_steps = 1'000'000;

void add_reads(const Query& query, const Expression& expression, Steps steps, std::vector<Read>& reads) {
  if (steps.count == 0) return;
  // A range gives all of its samples however many steps share them.
  if (expression.type != Type::range) steps = Query::distinct_steps(expression, steps);
  // Prometheus 2.42 moves such a range with the steps, over whatever samples it happens to have fetched.
  if (expression.type == Type::range && expression.anchor && steps.count > 1) {
    throw Unanswerable(
        "Grove takes no range with '@' in predict_linear, or beside an argument that changes between steps");
  }
  if (expression.kind == Expression::Kind::selector) reads.push_back(query.read_of(expression, steps));
  if (expression.kind == Expression::Kind::subquery) steps = query.steps_within(expression, steps);
  for (const Expression& operand : expression.operands) add_reads(query, operand, steps, reads);
}

}  // namespace

Steps Query::distinct_steps(const Expression& expression, Steps steps) {
  if (expression.is_alike_at_all_steps) steps.count = std::min<std::size_t>(steps.count, 1);
  return steps;
}

Steps Query::ends_of(const Expression& selection, Steps own) const {
  if (const std::optional<Anchor>& anchor = selection.anchor) {
    own.first = anchor->kind == Anchor::Kind::time ? anchor->time : anchor->kind == Anchor::Kind::start ? steps.first : end;
    own.count = 1;
  }
  own.first -= selection.offset;
  return own;
}

// They are multiples of the subquery's step.
Steps Query::steps_within(const Expression& subquery, Steps own) const {
  const Steps ends = ends_of(subquery, own);
  const Millis start = ends.first - subquery.range;
  const Millis first = start + (subquery.step - start % subquery.step) % subquery.step;
  const Millis count = first > ends.last() ? 0 : (ends.last() - first) / subquery.step + 1;
  if (count > max_subquery_steps) {
    throw Unanswerable(fmt::format("a subquery would have {} steps, past the limit of {}: give it a longer step",
                                   count, max_subquery_steps));
  }
  return {first, subquery.step, static_cast<std::size_t>(count)};
}

Read Query::read_of(const Expression& selector, Steps own) const {
  return {&selector.matchers, ends_of(selector, own), range_of(selector), selector.need};
}

std::vector<Read> Query::reads() const {
  std::vector<Read> found;
  add_reads(*this, expression, steps, found);
  return found;
}

}  // namespace grove::promql
