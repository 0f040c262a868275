#pragma once

#include "nodes/promql/query.h"

namespace grove::promql {

// Works out the parts of a query as Prometheus 2.42 does, but a series at a time and not a step at a time.
// Keeps the references. Its functions throw Unanswerable, and what the source and the budget throw.
class Evaluator {
 public:
  Evaluator(const Query& query, SampleSource& source, Budget& budget)
      : query_(query), source_(source), budget_(budget) {}

  // Each takes an expression of its type. A scalar has a value at every step.
  std::vector<double> scalar(const Expression& expression, Steps steps);
  void vector(const Expression& expression, Steps steps, SeriesSink sink);
  // The samples of a selector or a subquery that the ranges of these steps need.
  void samples(const Expression& selection, Steps steps, SampleSink sink);

 private:
  using OfWindow = double (*)(const Window&);
  class Arguments;

  void vector_at_each(const Expression& expression, Steps steps, SeriesSink sink);
  void apply_to_windows(const Expression& selection, Steps steps, OfWindow function,
                        const Arguments& arguments, SeriesSink sink);
  // For the steps `first` to before `end`. The series have no value at the others.
  void apply_to_some_windows(const Expression& selection, Steps steps, std::size_t first, std::size_t end,
                             OfWindow function, const Arguments& arguments, SeriesSink sink);
  // `change` sets the value of a step from the one that it has.
  template <class Change>
  void change_values(const Expression& operand, Steps steps, bool keeps_name, bool clashes_at_any_steps,
                     SeriesSink sink, Change change);
  void operation(const Expression& expression, Steps steps, SeriesSink sink);
  void call(const Expression& expression, Steps steps, SeriesSink sink);
  void call_of_value(const Expression& call, Steps steps, SeriesSink sink);
  void call_of_window(const Expression& call, Steps steps, SeriesSink sink);
  void timestamps(const Expression& operand, Steps steps, SeriesSink sink);
  void absence(const Expression& call, Steps steps, SeriesSink sink);
  std::vector<double> only_values(const Expression& operand, Steps steps);

  const Query& query_;
  SampleSource& source_;
  Budget& budget_;
};

}  // namespace grove::promql
