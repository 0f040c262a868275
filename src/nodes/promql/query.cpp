#include "nodes/promql/query.h"

#include <fmt/format.h>

namespace grove::promql {
namespace {

// Each level of a query has a series of this length in hand.
constexpr Millis max_subquery_steps = 1'000'000;

// Prometheus 2.42 gives wrong answers to these, which Grove will neither copy nor contradict.
void refuse_known_faults(const Expression& expression, Steps steps) {
  if (steps.count <= 1) return;
  // It moves such a range with the steps, over whatever samples it happens to have fetched.
  if (expression.type == Type::range && expression.anchor) {
    throw Unanswerable(
        "Grove takes no range with '@' in predict_linear, or beside an argument that changes between steps");
  }
  // If its list of labels has spare room, it sorts the new label into that, and loses the last one for later
  // steps.
  const LabelChoice& grouping = expression.grouping;
  if (expression.aggregator == Aggregator::count_values && !grouping.leaves_out &&
      std::popcount(grouping.names.size()) > 1 && expression.operands.front().text < grouping.names.back()) {
    throw Unanswerable(
        "over several steps, give count_values a label that comes after those of 'by' in the alphabet");
  }
}

void add_reads(const Query& query, const Expression& expression, Steps steps, std::vector<Read>& reads) {
  // A range gives all of its samples however many steps share them.
  if (expression.type != Type::range) steps = Query::distinct_steps(expression, steps);
  refuse_known_faults(expression, steps);
  if (expression.kind == Expression::Kind::selector && steps.count != 0)
    reads.push_back(query.read_of(expression, steps));
  if (expression.kind == Expression::Kind::subquery) steps = query.steps_within(expression, steps);
  for (const Expression& operand : expression.operands) add_reads(query, operand, steps, reads);
}

}  // namespace

Steps Query::distinct_steps(const Expression& expression, Steps steps) {
  if (expression.is_alike_at_all_steps) return {steps.first, steps.length};
  return steps;
}

Steps Query::ends_of(const Expression& selection, Steps own) const {
  if (const std::optional<Anchor>& anchor = selection.anchor) {
    const Millis edge = anchor->kind == Anchor::Kind::start ? steps.first : steps.end;
    own = {anchor->kind == Anchor::Kind::time ? anchor->time : edge, own.length};
  }
  own.first -= selection.offset;
  own.end -= selection.offset;
  return own;
}

// They are multiples of the subquery's step.
Steps Query::steps_within(const Expression& subquery, Steps own) const {
  const Steps ends = ends_of(subquery, own);
  const Millis start = ends.first - subquery.range;
  const Millis first = start + (subquery.step - start % subquery.step) % subquery.step;
  const Millis count = first > ends.end ? 0 : (ends.end - first) / subquery.step + 1;
  if (count > max_subquery_steps) {
    throw Unanswerable(
        fmt::format("a subquery would have {} steps, past the limit of {}: give it a longer step", count,
                    max_subquery_steps));
  }
  const Millis in_each_range = subquery.range / subquery.step;
  if (subquery.need != Need::latest && subquery.need != Need::presence)
    Budget::require_affordable(static_cast<double>(own.count) * static_cast<double>(in_each_range));
  return {first, subquery.step, static_cast<std::size_t>(count), ends.end};
}

Read Query::read_of(const Expression& selector, Steps own) const {
  return {&selector.matchers, ends_of(selector, own), range_of(selector), selector.need,
          selector.summed_by ? &*selector.summed_by : nullptr};
}

std::vector<Read> Query::reads() const {
  // Prometheus 2.42 would give a sample from after the range.
  if (expression.kind == Expression::Kind::subquery && expression.operands[0].is_alike_at_all_steps &&
      steps_within(expression, steps).count == 0)
    throw Unanswerable("the subquery has no step in its range");
  std::vector<Read> found;
  add_reads(*this, expression, steps, found);
  return found;
}

}  // namespace grove::promql
