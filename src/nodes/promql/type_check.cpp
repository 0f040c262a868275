#include "nodes/promql/type_check.h"

#include <fmt/format.h>

namespace grove::promql {
namespace {

// In the order of Type.
constexpr std::string_view type_letters = "svrt";
constexpr std::array type_names{"a scalar", "an instant vector", "a range vector", "a string"};

void require(bool holds, const char* message) {
  if (!holds) throw UserError(message);
}

bool is_vector(const Expression& expression) { return expression.type == Type::vector; }

// `pattern` is as in Function::arguments.
void check_arguments(const Expression& call, std::string_view pattern) {
  const std::size_t least = std::min(pattern.find('|'), pattern.size());
  std::string letters(pattern);
  std::erase_if(letters, [](char letter) { return letter == '|' || letter == '*'; });
  const std::size_t count = call.operands.size();
  if (count < least) throw UserError(fmt::format("{} has too few arguments: it needs {}", call.text, least));
  if (count > letters.size() && !pattern.ends_with('*'))
    throw UserError(fmt::format("{} has too many arguments: it takes {}", call.text, letters.size()));
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t wanted = type_letters.find(letters[std::min(i, letters.size() - 1)]);
    const auto given = static_cast<std::size_t>(call.operands[i].type);
    if (given != wanted) {
      throw UserError(fmt::format("argument {} of {} must be {}, not {}", i + 1, call.text,
                                  type_names[wanted], type_names[given]));
    }
  }
}

void check_matching(Expression& operation) {
  const bool has_two_vectors = std::ranges::all_of(operation.operands, is_vector);
  require(!operation.gives_bool || is_comparison(operation.op), "only a comparison takes 'bool'");
  require(operation.gives_bool || !is_comparison(operation.op) || is_vector(operation),
          "a comparison of two scalars needs 'bool'");
  require(has_two_vectors || operation.grouping.names.empty(), "only two instant vectors can be matched");
  if (is_of_sets(operation.op)) {
    require(has_two_vectors, "'and', 'or' and 'unless' need two instant vectors");
    require(operation.many == Expression::Many::neither, "'and', 'or' and 'unless' take no group");
  }
  for (const std::string& name : operation.copied_labels) {
    require(operation.grouping.leaves_out || !operation.grouping.lists(name),
            "a label cannot be in both 'on' and the group");
  }
}

}  // namespace

bool drops_name(const Expression& operation) {
  return operation.gives_bool || (operation.op >= Operator::add && operation.op != Operator::atan2);
}

void check_operation(Expression& operation) {
  const std::vector<Expression>& operands = operation.operands;
  for (const Expression& operand : operands) {
    require(operand.type == Type::scalar || is_vector(operand),
            "an operator or a sign needs scalars or instant vectors");
  }
  operation.type = std::ranges::any_of(operands, is_vector) ? Type::vector : Type::scalar;
  operation.is_alike_at_all_steps = std::ranges::all_of(operands, &Expression::is_alike_at_all_steps);
  if (operation.kind == Expression::Kind::sign) {
    operation.may_mix_names = operation.op == Operator::add && operands[0].may_mix_names;
    return;
  }
  check_matching(operation);
  operation.may_mix_names =
      operation.op == Operator::either || !operation.copied_labels.empty() ||
      (!drops_name(operation) && std::ranges::any_of(operands, &Expression::may_mix_names));
}

void check_aggregation(Expression& aggregation) {
  const Aggregator kind = aggregation.aggregator;
  check_arguments(aggregation, kind == Aggregator::count_values ? "tv"
                               : kind >= Aggregator::quantile   ? "sv"
                                                                : "v");
  // Prometheus 2.42 does not hold such a parameter at its time.
  require(kind < Aggregator::quantile || !aggregation.operands.front().has_anchor_within,
          "Grove takes no '@' in the parameter of an aggregation");
  aggregation.type = Type::vector;
  // As in Prometheus, the parameter has no say in this.
  aggregation.is_alike_at_all_steps = aggregation.operands.back().is_alike_at_all_steps;
  aggregation.may_mix_names = kind == Aggregator::count_values || aggregation.operands.back().may_mix_names;
  Expression& operand = aggregation.operands.back();
  if (kind == Aggregator::sum && operand.function != nullptr && operand.function->need == Need::sum &&
      !operand.operands.front().may_mix_names)
    operand.operands.front().summed_by = aggregation.grouping;
}

void check_call(Expression& call) {
  const Function& function = *call.function;
  check_arguments(call, function.arguments);
  call.type = function.result;
  call.is_alike_at_all_steps =
      !function.reads_clock && std::ranges::all_of(call.operands, &Expression::is_alike_at_all_steps);
  const bool sets_label =
      function.way == Function::Way::label_join || function.way == Function::Way::label_replace;
  call.may_mix_names = function.keeps_name && (call.operands[0].may_mix_names ||
                                               (sets_label && call.operands[1].text == name_label));
  for (Expression& operand : call.operands) {
    if (operand.type == Type::range) operand.need = function.need;
    // Prometheus 2.42 forgets the offset there.
    require(function.way != Function::Way::timestamp || !operand.anchor || operand.offset == 0,
            "Grove takes either '@' or 'offset' in timestamp, but not both");
  }
}

}  // namespace grove::promql
