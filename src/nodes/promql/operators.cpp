#include "nodes/promql/operators.h"

#include <cmath>

#include "nodes/promql/series_list.h"
#include "nodes/promql/type_check.h"

namespace grove::promql {
namespace {

using Many = Expression::Many;

// For each set of the labels that an operator matches by, the steps at which some series has a value.
class Presence {
 public:
  Presence(const LabelChoice& matching, std::size_t steps, Budget& budget)
      : matching_(matching), steps_(steps), budget_(budget), numbers_(budget, steps / 8) {}

  std::size_t number_of(const Series& series) {
    budget_.spend_on_series(steps_);
    matching_.choose(series.labels, chosen_);
    const std::size_t number = numbers_.number_of(chosen_);
    if (number == present_.size()) present_.emplace_back(steps_);
    return number;
  }
  std::optional<std::size_t> find(const Series& series) {
    budget_.spend_on_series(steps_);
    matching_.choose(series.labels, chosen_);
    return numbers_.find(chosen_);
  }

  // Calls on_repeat(step) where an earlier series has a value too.
  template <class OnRepeat>
  std::size_t add(const Series& series, OnRepeat on_repeat) {
    const std::size_t number = number_of(series);
    for (std::size_t step = 0; step < steps_; ++step) {
      if (!has_value(series.values[step])) continue;
      if (present_[number][step]) on_repeat(step);
      present_[number][step] = true;
    }
    return number;
  }
  void add(const Series& series) {
    add(series, [](std::size_t) {});
  }

  // Keeps the values that have a match, or those that have none.
  void filter(Series& series, bool wants_match) {
    const std::optional<std::size_t> number = find(series);
    for (std::size_t step = 0; step < steps_; ++step) {
      if ((number && present_[*number][step]) != wants_match) series.values[step] = no_value;
    }
  }

 private:
  const LabelChoice& matching_;
  std::size_t steps_;
  Budget& budget_;
  LabelNumbers numbers_;
  std::vector<std::vector<bool>> present_;
  Labels chosen_;
};

void combine_sets(const Expression& operation, std::size_t steps, Operand left, Operand right, Budget& budget,
                  SeriesSink sink) {
  Presence presence(operation.grouping, steps, budget);
  if (operation.op != Operator::either) {
    right([&](Series& series) { presence.add(series); });
    return left([&](Series& series) {
      presence.filter(series, operation.op == Operator::both);
      if (series.has_any()) sink(series);
    });
  }
  SeriesMerger all(budget);
  left([&](Series& series) {
    presence.add(series);
    all.add(series);
  });
  right([&](Series& series) {
    presence.filter(series, false);
    all.add(series);
  });
  all.pour_into(sink);
}

Labels labels_of_result(const Expression& operation, Labels labels, const Labels& of_one) {
  if (drops_name(operation)) drop_name(labels);
  if (operation.many == Many::neither) {
    std::erase_if(labels, [&](const Label& label) {
      return operation.grouping.lists(label.first) == operation.grouping.leaves_out;
    });
  }
  for (const std::string& name : operation.copied_labels) set_label(labels, name, value_of(of_one, name));
  if (operation.gives_bool) drop_name(labels);
  return labels;
}

// `many` is the left side unless the right one is a group.
void combine_values(const Expression& operation, std::size_t steps, Operand many, Operand one, Budget& budget,
                    SeriesSink sink) {
  const SeriesList ones(budget, one);
  Presence of_ones(operation.grouping, steps, budget);
  std::vector<std::vector<const Series*>> by_number;
  // By step. A repeat is an error only where the other side has any value.
  const Budget::Hold hold(budget, steps * sizeof(void*));
  std::vector<const Series*> repeats;
  for (const Series& series : ones.series) {
    const std::size_t number = of_ones.add(series, [&](std::size_t step) {
      repeats.resize(steps);
      repeats[step] = &series;
    });
    by_number.resize(std::max(by_number.size(), number + 1));
    by_number[number].push_back(&series);
  }

  Presence matched(operation.grouping, steps, budget);
  SeriesMerger results(budget);
  Series result;
  many([&](Series& series) {
    for (std::size_t step = 0; step < repeats.size(); ++step) {
      if (repeats[step] == nullptr || !has_value(series.values[step])) continue;
      throw Unanswerable(std::string("several series on the ") +
                         (operation.many == Many::right ? "left" : "right") +
                         " side match in the same way as " + to_text(repeats[step]->labels) +
                         ", but that side may have only one");
    }
    const std::optional<std::size_t> number = of_ones.find(series);
    if (!number) return;
    for (const Series* const partner : by_number[*number]) {
      budget.spend_on_series(steps);
      result.values.resize(steps);
      for (std::size_t step = 0; step < steps; ++step) {
        double left = series.values[step];
        double right = partner->values[step];
        if (operation.many == Many::right) std::swap(left, right);
        result.values[step] =
            has_value(left) && has_value(right) ? apply_operator(operation, left, right, left) : no_value;
      }
      if (operation.many == Many::neither) {
        result.labels = series.labels;
        matched.add(result, [&](std::size_t) {
          throw Unanswerable("several series on the left side match " + to_text(partner->labels) +
                             ": add group_left if they should");
        });
      }
      result.labels = labels_of_result(operation, series.labels, partner->labels);
      results.add(result);
    }
  });
  results.pour_into(sink);
}

}  // namespace

double apply_operator(const Expression& operation, double left, double right, double kept) {
  const auto verdict = [&](bool holds) {
    return operation.gives_bool ? static_cast<double>(holds) : holds ? kept : no_value;
  };
  switch (operation.op) {
    case Operator::equal:
      return verdict(left == right);
    case Operator::unequal:
      return verdict(left != right);
    case Operator::at_most:
      return verdict(left <= right);
    case Operator::at_least:
      return verdict(left >= right);
    case Operator::less:
      return verdict(left < right);
    case Operator::greater:
      return verdict(left > right);
    case Operator::add:
      return left + right;
    case Operator::subtract:
      return left - right;
    case Operator::multiply:
      return left * right;
    case Operator::divide:
      return left / right;
    case Operator::remainder:
      return std::fmod(left, right);
    case Operator::atan2:
      return std::atan2(left, right);
    default:
      return std::pow(left, right);
  }
}

void match_vectors(const Expression& operation, std::size_t steps, Operand left, Operand right,
                   Budget& budget, SeriesSink sink) {
  if (is_of_sets(operation.op)) return combine_sets(operation, steps, left, right, budget, sink);
  if (operation.many == Many::right) return combine_values(operation, steps, right, left, budget, sink);
  combine_values(operation, steps, left, right, budget, sink);
}

}  // namespace grove::promql
