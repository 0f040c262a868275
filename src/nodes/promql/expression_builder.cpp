#include "nodes/promql/expression_builder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "model/campus/json_value.h"
#include "nodes/promql/literals.h"
#include "nodes/promql/type_check.h"

namespace grove::promql {
namespace {

using Kind = Expression::Kind;

// In the order of their enumerations. An operator of higher rank binds more tightly.
constexpr std::array<std::pair<std::string_view, int>, 16> operators{{{"or", 1},
                                                                      {"and", 2},
                                                                      {"unless", 2},
                                                                      {"==", 3},
                                                                      {"!=", 3},
                                                                      {"<=", 3},
                                                                      {">=", 3},
                                                                      {"<", 3},
                                                                      {">", 3},
                                                                      {"+", 4},
                                                                      {"-", 4},
                                                                      {"*", 5},
                                                                      {"/", 5},
                                                                      {"%", 5},
                                                                      {"atan2", 5},
                                                                      {"^", 6}}};
constexpr std::array<std::string_view, 12> aggregators{"sum",      "avg",   "count",   "min",
                                                       "max",      "group", "stddev",  "stdvar",
                                                       "quantile", "topk",  "bottomk", "count_values"};
constexpr std::array<std::string_view, 4> matcher_signs{"=", "!=", "=~", "!~"};
constexpr int rank_of_sign = 5;
// Prometheus's usual time between evaluations of rules.
constexpr Millis usual_subquery_step = 60'000;

std::string in_lower_case(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

UserError too_deep() {
  return UserError(fmt::format("a query may be at most {} levels deep", ExpressionBuilder::max_depth));
}

}  // namespace

void ExpressionBuilder::count_part() {
  if (++parts_ > max_parts) throw UserError(fmt::format("a query may have at most {} parts", max_parts));
}

void ExpressionBuilder::push(Expression expression) {
  count_part();
  for (const Expression& operand : expression.operands) {
    expression.depth = std::max(expression.depth, operand.depth + 1);
    expression.has_anchor_within |= operand.has_anchor_within;
  }
  if (expression.depth > max_depth) throw too_deep();
  operands_.push_back(std::move(expression));
}

Expression ExpressionBuilder::pop() {
  Expression last = std::move(operands_.back());
  operands_.pop_back();
  return last;
}

void ExpressionBuilder::begin_expression(Text) {
  if (++nesting_ > max_depth) throw too_deep();
  waiting_.emplace_back();
}

void ExpressionBuilder::end_expression(Text) {
  apply_operators_from(1);
  waiting_.pop_back();
  --nesting_;
}

void ExpressionBuilder::apply_operators_from(int rank) {
  while (waiting_.back().rank >= rank) {
    Expression operation = std::move(waiting_.back().expression);
    waiting_.pop_back();
    operation.operands.resize(operation.kind == Kind::binary ? 2 : 1);
    operation.operands.back() = pop();
    if (operation.kind == Kind::binary) operation.operands.front() = pop();
    check_operation(operation);
    push(std::move(operation));
  }
}

void ExpressionBuilder::add_sign(Text sign) {
  count_part();
  waiting_.push_back(
      {rank_of_sign, {.kind = Kind::sign, .op = sign == "-" ? Operator::subtract : Operator::add}});
}

void ExpressionBuilder::add_operator(Text name) {
  const auto* const found =
      std::ranges::find(operators, in_lower_case(name), &decltype(operators)::value_type::first);
  const auto op = static_cast<Operator>(found - operators.begin());
  // Only powers are taken from the right.
  apply_operators_from(found->second + (op == Operator::power ? 1 : 0));
  waiting_.push_back({found->second, {.kind = Kind::binary, .op = op, .grouping = {.leaves_out = true}}});
}

void ExpressionBuilder::add_number(Text text) {
  const std::optional<double> number = number_in(text);
  if (!number) throw UserError(fmt::format("{} is out of range", shown(text)));
  push({.kind = Kind::number, .is_alike_at_all_steps = true, .number = *number});
}

void ExpressionBuilder::add_escape(Text escape) {
  std::string letter;
  if (!absl::CUnescape(std::string(escape), &letter))
    throw UserError(fmt::format("the escape {} stands for no character", escape));
  quoted_ += letter;
}

void ExpressionBuilder::add_text(Text) {
  push({.kind = Kind::text,
        .type = Type::text,
        .is_alike_at_all_steps = true,
        .text = std::exchange(quoted_, {})});
}

void ExpressionBuilder::list_label(Text name) {
  count_part();
  listed_.emplace_back(name);
}

LabelChoice ExpressionBuilder::take_labels(bool leaves_out) {
  std::ranges::sort(listed_);
  return {std::exchange(listed_, {}), leaves_out};
}

void ExpressionBuilder::set_many(Expression::Many many) {
  waiting_.back().expression.many = many;
  waiting_.back().expression.copied_labels = std::exchange(listed_, {});
}

void ExpressionBuilder::begin_call(Text name) {
  Expression call{.text = std::string(name), .function = find_function(name)};
  const auto* const aggregator = std::ranges::find(aggregators, in_lower_case(name));
  if (name.starts_with("histogram_")) throw UserError("Grove has no histograms, so it has no " + shown(name));
  if (call.function == nullptr && aggregator == aggregators.end())
    throw UserError("there is no function " + shown(name));
  call.kind = call.function != nullptr ? Kind::call : Kind::aggregation;
  if (call.function == nullptr) call.aggregator = static_cast<Aggregator>(aggregator - aggregators.begin());
  operands_.push_back(std::move(call));
}

void ExpressionBuilder::set_grouping(bool leaves_out) {
  if (operands_.back().kind != Kind::aggregation)
    throw UserError("only an aggregation such as sum takes 'by' or 'without'");
  operands_.back().grouping = take_labels(leaves_out);
}

void ExpressionBuilder::add_argument(Text) {
  Expression argument = pop();
  operands_.back().operands.push_back(std::move(argument));
}

void ExpressionBuilder::end_call(Text) {
  Expression call = pop();
  call.kind == Kind::call ? check_call(call) : check_aggregation(call);
  if (call.function != nullptr && call.function->way == Function::Way::label_replace) count_pattern();
  push(std::move(call));
}

void ExpressionBuilder::count_pattern() {
  if (++patterns_ > max_patterns)
    throw UserError(fmt::format("a query may have at most {} regular expressions", max_patterns));
}

void ExpressionBuilder::begin_selector(Text name) {
  selector_name_ = name;
  push({.kind = Kind::selector, .type = Type::vector});
}

void ExpressionBuilder::set_matcher_kind(Text sign) {
  matcher_kind_ = static_cast<Matcher::Kind>(std::ranges::find(matcher_signs, sign) - matcher_signs.begin());
}

void ExpressionBuilder::add_matcher(Text) {
  count_part();
  if (!selector_name_.empty() && matcher_label_ == name_label)
    throw UserError("a selector names its metric twice");
  std::vector<Matcher>& matchers = operands_.back().matchers;
  if (matchers.emplace_back(matcher_kind_, std::string(matcher_label_), std::exchange(quoted_, {}))
          .has_pattern())
    count_pattern();
}

void ExpressionBuilder::end_selector(Text) {
  Expression& selector = operands_.back();
  if (!selector_name_.empty())
    selector.matchers.emplace_back(Matcher::Kind::equal, std::string(name_label),
                                   std::string(selector_name_));
  if (std::ranges::all_of(selector.matchers, [](const Matcher& matcher) { return matcher.admits(""); }))
    throw UserError("a selector needs a name, or a label that cannot be empty");
  selector.may_mix_names = std::ranges::none_of(selector.matchers, [](const Matcher& matcher) {
    return matcher.label() == name_label && matcher.kind() == Matcher::Kind::equal;
  });
}

void ExpressionBuilder::note_duration(Text text) {
  duration_ = duration_in(text).value_or(0);
  if (duration_ == 0)
    throw UserError(fmt::format("{} is no length of time, such as 5m or 1h30m, above 0", shown(text)));
}

Expression& ExpressionBuilder::last_selector(std::string_view modifier) {
  Expression& last = operands_.back();
  if (last.is_in_parentheses || (last.kind != Kind::selector && last.kind != Kind::subquery))
    throw UserError(fmt::format("{} must follow a selector or a subquery", modifier));
  return last;
}

void ExpressionBuilder::add_range(Text) {
  Expression& last = operands_.back();
  if (last.is_in_parentheses || last.kind != Kind::selector || last.type != Type::vector)
    throw UserError("a range must follow a selector: for other expressions write a subquery, such as [5m:]");
  if (last.offset != 0 || last.anchor) throw UserError("a range must come before 'offset' and '@'");
  last.type = Type::range;
  last.range = duration_;
  last.need = Need::all;
}

void ExpressionBuilder::begin_subquery(Text) {
  Expression subquery{
      .kind = Kind::subquery, .type = Type::range, .range = duration_, .step = usual_subquery_step};
  const Expression& inner = subquery.operands.emplace_back(pop());
  if (inner.type != Type::vector) throw UserError("a subquery needs an instant vector");
  subquery.may_mix_names = inner.may_mix_names;
  push(std::move(subquery));
}

void ExpressionBuilder::add_offset(Text text) {
  Expression& last = last_selector("'offset'");
  if (last.offset != 0) throw UserError("'offset' is given twice");
  last.offset = text.starts_with('-') ? -duration_ : duration_;
}

void ExpressionBuilder::anchor_at_time(Text text) {
  const std::optional<double> seconds = number_in(text.substr(text.find_first_not_of("+- \t\r\n")));
  const std::optional<Millis> time = seconds ? time_from_seconds(*seconds) : std::nullopt;
  if (!time) throw UserError("the time after '@' is out of range");
  add_anchor({.time = text.starts_with('-') ? -*time : *time});
}

void ExpressionBuilder::add_anchor(Anchor anchor) {
  Expression& last = last_selector("'@'");
  if (last.anchor) throw UserError("'@' is given twice");
  last.anchor = anchor;
  last.has_anchor_within = last.is_alike_at_all_steps = true;
}

}  // namespace grove::promql
