#include "nodes/promql/evaluator.h"

#include <numbers>

#include "nodes/promql/aggregation.h"
#include "nodes/promql/arithmetic.h"
#include "nodes/promql/operators.h"
#include "nodes/promql/relabelling.h"
#include "nodes/promql/series_list.h"
#include "nodes/promql/type_check.h"

namespace grove::promql {
namespace {

using Kind = Expression::Kind;
using Way = Function::Way;
using Clash = SeriesMerger::Clash;

// What one level of a query has in hand for each step: its scalars, and a series as it comes and goes.
constexpr std::size_t bytes_per_step = 4 * sizeof(double);

std::vector<double> seconds_of(Steps steps) {
  std::vector<double> seconds(steps.count);
  for (std::size_t step = 0; step < steps.count; ++step)
    seconds[step] = static_cast<double>(steps.at(step)) / 1000;
  return seconds;
}

// `operand` gives the series of `origin`, with other values.
void drop_names(const Expression& origin, Clash clash, Budget& budget, Operand operand, SeriesSink sink) {
  SeriesMerger merger(budget, clash);
  operand([&](Series& series) {
    drop_name(series.labels);
    origin.may_mix_names ? merger.add(series) : sink(series);
  });
  merger.pour_into(sink);
}

}  // namespace

// The scalar arguments of a call.
class Evaluator::Arguments {
 public:
  Arguments() = default;
  Arguments(Evaluator& evaluator, const Expression& call, Steps steps) {
    for (const Expression& operand : call.operands) {
      if (operand.type == Type::scalar) all_.push_back(evaluator.scalar(operand, steps));
    }
  }

  // The only one that may be left out is the unit of `round`.
  Scalars at(std::size_t step) const {
    Scalars scalars{1};
    for (std::size_t i = 0; i < all_.size(); ++i) scalars[i] = all_[i][step];
    return scalars;
  }

 private:
  std::vector<std::vector<double>> all_;
};

std::vector<double> Evaluator::scalar(const Expression& expression, Steps steps) {
  const Budget::Hold hold(budget_, steps.count * bytes_per_step);
  budget_.spend(steps.count);
  const auto everywhere = [&](double value) { return std::vector<double>(steps.count, value); };
  if (expression.kind == Kind::number) return everywhere(expression.number);
  if (expression.is_alike_at_all_steps && steps.end != steps.first)
    return everywhere(scalar(expression, Query::distinct_steps(expression, steps)).front());
  if (expression.kind == Kind::call) {
    if (expression.function->way == Way::pi) return everywhere(std::numbers::pi);
    return expression.function->way == Way::time ? seconds_of(steps)
                                                 : only_values(expression.operands[0], steps);
  }
  std::vector<double> values = scalar(expression.operands[0], steps);
  if (expression.kind == Kind::binary) {
    std::ranges::transform(
        values, scalar(expression.operands[1], steps), values.begin(),
        [&](double left, double right) { return apply_operator(expression, left, right, left); });
  } else if (expression.op == Operator::subtract) {
    std::ranges::transform(values, values.begin(), std::negate());
  }
  return values;
}

// NaN where the operand has no series, or several.
std::vector<double> Evaluator::only_values(const Expression& operand, Steps steps) {
  std::vector<double> values(steps.count, no_value);
  vector(operand, steps, [&](Series& series) {
    for (std::size_t step = 0; step < steps.count; ++step) {
      if (has_value(series.values[step]))
        values[step] = has_value(values[step]) ? not_a_number : series.values[step];
    }
  });
  std::ranges::replace_if(values, std::not_fn(has_value), not_a_number);
  return values;
}

void Evaluator::vector(const Expression& expression, Steps steps, SeriesSink sink) {
  const Budget::Hold hold(budget_, steps.count * bytes_per_step);
  const Steps distinct = Query::distinct_steps(expression, steps);
  if (distinct.count == steps.count) return vector_at_each(expression, distinct, sink);
  vector_at_each(expression, distinct, [&](Series& series) {
    budget_.spend_on_series(steps.count);
    const double value = series.values.front();
    series.values.assign(steps.count, value);
    if (steps.count != 0) sink(series);
  });
}

void Evaluator::vector_at_each(const Expression& expression, Steps steps, SeriesSink sink) {
  const auto last_operand = [&](SeriesSink out) { vector(expression.operands.back(), steps, out); };
  switch (expression.kind) {
    case Kind::selector:
      return apply_to_windows(expression, steps, latest_value, {}, sink);
    case Kind::sign:
      if (expression.op == Operator::add) return last_operand(sink);
      return change_values(expression.operands[0], steps, /*keeps_name=*/false, /*clashes_at_any_steps=*/true,
                           sink, [](double value, std::size_t) { return -value; });
    case Kind::binary:
      return operation(expression, steps, sink);
    case Kind::aggregation: {
      const Expression& first = expression.operands.front();
      return aggregate(expression,
                       first.type == Type::scalar ? scalar(first, steps) : std::vector<double>(steps.count),
                       last_operand, budget_, sink);
    }
    default:
      return call(expression, steps, sink);
  }
}

void Evaluator::samples(const Expression& selection, Steps steps, SampleSink sink) {
  if (selection.kind == Kind::selector) {
    if (steps.count != 0) source_.read(query_.read_of(selection, steps), sink);
    return;
  }
  const Steps within = query_.steps_within(selection, steps);
  std::vector<Sample> found;
  vector(selection.operands[0], within, [&](Series& series) {
    found.clear();
    for (std::size_t step = 0; step < within.count; ++step) {
      if (has_value(series.values[step])) found.push_back({within.at(step), series.values[step]});
    }
    sink(series.labels, found);
  });
}

void Evaluator::apply_to_windows(const Expression& selection, Steps steps, OfWindow function,
                                 const Arguments& arguments, SeriesSink sink) {
  const bool may_divide = selection.kind == Kind::selector && !selection.anchor && steps.count > 1;
  const std::size_t most = may_divide ? source_.steps_at_once(query_.read_of(selection, steps)) : steps.count;
  if (most >= steps.count)
    return apply_to_some_windows(selection, steps, 0, steps.count, function, arguments, sink);
  SeriesMerger all(budget_);
  for (std::size_t first = 0; first < steps.count; first += most) {
    apply_to_some_windows(selection, steps, first, std::min(steps.count, first + most), function, arguments,
                          [&](Series& series) { all.add(series); });
  }
  all.sort_by_labels();
  all.pour_into(sink);
}

void Evaluator::apply_to_some_windows(const Expression& selection, Steps steps, std::size_t first,
                                      std::size_t end, OfWindow function, const Arguments& arguments,
                                      SeriesSink sink) {
  const Steps ends = query_.ends_of(selection, steps);
  const Millis range = query_.range_of(selection);
  const bool reads_each = selection.need != Need::latest && selection.need != Need::presence;
  Series series;
  const Steps some{steps.at(first), steps.length, end - first,
                   end == steps.count ? steps.end : steps.at(end - 1)};
  samples(selection, some, [&](Labels& labels, std::span<const Sample> all) {
    budget_.spend_on_series(steps.count);
    series.values.assign(steps.count, no_value);
    for (std::size_t step = first, oldest = 0, after = 0; step < end; ++step) {
      const Millis last = ends.at(selection.anchor ? 0 : step);
      while (after < all.size() && all[after].time <= last) ++after;
      while (oldest < after && all[oldest].time < last - range) ++oldest;
      if (oldest == after) continue;
      if (reads_each) budget_.spend(after - oldest);
      series.values[step] = function(
          {all.subspan(oldest, after - oldest), last - range, last, steps.at(step), arguments.at(step)});
    }
    series.labels.swap(labels);
    if (series.has_any()) sink(series);
  });
}

template <class Change>
void Evaluator::change_values(const Expression& operand, Steps steps, bool keeps_name,
                              bool clashes_at_any_steps, SeriesSink sink, Change change) {
  const auto changed = [&](SeriesSink out) {
    vector(operand, steps, [&](Series& series) {
      budget_.spend_on_series(steps.count);
      for (std::size_t step = 0; step < steps.count; ++step) {
        if (has_value(series.values[step])) series.values[step] = change(series.values[step], step);
      }
      if (series.has_any()) out(series);
    });
  };
  if (keeps_name) return changed(sink);
  drop_names(operand, clashes_at_any_steps ? Clash::at_any_steps : Clash::at_one_step, budget_, changed,
             sink);
}

void Evaluator::operation(const Expression& expression, Steps steps, SeriesSink sink) {
  const Expression& left = expression.operands[0];
  const Expression& right = expression.operands[1];
  if (left.type == right.type) {
    return match_vectors(
        expression, steps.count, [&](SeriesSink out) { vector(left, steps, out); },
        [&](SeriesSink out) { vector(right, steps, out); }, budget_, sink);
  }
  const bool is_scalar_first = left.type == Type::scalar;
  const std::vector<double> scalars = scalar(is_scalar_first ? left : right, steps);
  change_values(is_scalar_first ? right : left, steps, !drops_name(expression), false, sink,
                [&](double value, std::size_t step) {
                  return is_scalar_first ? apply_operator(expression, scalars[step], value, value)
                                         : apply_operator(expression, value, scalars[step], value);
                });
}

void Evaluator::call(const Expression& expression, Steps steps, SeriesSink sink) {
  const auto first_operand = [&](SeriesSink out) { vector(expression.operands[0], steps, out); };
  switch (expression.function->way) {
    case Way::of_value:
      return call_of_value(expression, steps, sink);
    case Way::of_window:
      return call_of_window(expression, steps, sink);
    case Way::absent:
      return absence(expression, steps, sink);
    case Way::timestamp:
      return timestamps(expression.operands[0], steps, sink);
    case Way::sort:
    case Way::sort_desc: {
      if (steps.count > 1) return first_operand(sink);
      SeriesList all(budget_, first_operand);
      sort_by_value(all.series, expression.function->way == Way::sort_desc);
      return all.pour_into(sink);
    }
    case Way::vector: {
      Series series{{}, scalar(expression.operands[0], steps)};
      return steps.count == 0 ? void() : sink(series);
    }
    default:
      return relabel(expression, first_operand, budget_, sink);
  }
}

void Evaluator::call_of_value(const Expression& call, Steps steps, SeriesSink sink) {
  const auto function = call.function->of_value;
  if (call.operands.empty()) {
    Series series{{}, seconds_of(steps)};
    for (double& value : series.values) value = function(value, {});
    return steps.count == 0 ? void() : sink(series);
  }
  const Arguments arguments(*this, call, steps);
  change_values(call.operands[0], steps, false, false, sink,
                [&](double value, std::size_t step) { return function(value, arguments.at(step)); });
}

void Evaluator::call_of_window(const Expression& call, Steps steps, SeriesSink sink) {
  const Expression& selection = *std::ranges::find(call.operands, Type::range, &Expression::type);
  const Arguments arguments(*this, call, steps);
  const auto results = [&](SeriesSink out) {
    apply_to_windows(selection, steps, call.function->of_window, arguments, out);
  };
  if (call.function->keeps_name) return results(sink);
  drop_names(selection, Clash::at_any_steps, budget_, results, sink);
}

// Only a selector's samples have times of their own.
void Evaluator::timestamps(const Expression& operand, Steps steps, SeriesSink sink) {
  if (operand.kind == Kind::selector) {
    return drop_names(
        operand, Clash::at_one_step, budget_,
        [&](SeriesSink out) { apply_to_windows(operand, steps, latest_time, {}, out); }, sink);
  }
  const std::vector<double> seconds = seconds_of(steps);
  change_values(operand, steps, false, false, sink, [&](double, std::size_t step) { return seconds[step]; });
}

void Evaluator::absence(const Expression& call, Steps steps, SeriesSink sink) {
  const Expression& operand = call.operands[0];
  Series result{labels_of_absent(operand), std::vector<double>(steps.count, 1)};
  const auto strike_out = [&](const Series& series) {
    for (std::size_t step = 0; step < steps.count; ++step) {
      if (has_value(series.values[step])) result.values[step] = no_value;
    }
  };
  operand.type == Type::range ? apply_to_windows(operand, steps, call.function->of_window, {}, strike_out)
                              : vector(operand, steps, strike_out);
  if (result.has_any()) sink(result);
}

}  // namespace grove::promql
