#pragma once

#include <optional>

#include "nodes/promql/functions.h"

namespace grove::promql {

enum class Operator : std::uint8_t {
  either,
  both,
  unless,
  equal,
  unequal,
  at_most,
  at_least,
  less,
  greater,
  add,
  subtract,
  multiply,
  divide,
  remainder,
  atan2,
  power,
};
inline bool is_of_sets(Operator op) { return op <= Operator::unless; }
inline bool is_comparison(Operator op) { return op >= Operator::equal && op <= Operator::greater; }

enum class Aggregator : std::uint8_t {
  sum,
  avg,
  count,
  min,
  max,
  group,
  stddev,
  stdvar,
  // These take a parameter first.
  quantile,
  topk,
  bottomk,
  count_values,
};

// The time that `@` names.
struct Anchor {
  enum class Kind : std::uint8_t { time, start, end };

  Kind kind = Kind::time;
  Millis time = 0;
};

// A parsed query or a part of one. Its types have been checked.
struct Expression {
  enum class Kind : std::uint8_t { number, text, selector, subquery, sign, binary, aggregation, call };
  // The side of an operator that may have several series for one of the other.
  enum class Many : std::uint8_t { neither, left, right };

  Kind kind = Kind::number;
  Type type = Type::scalar;
  std::vector<Expression> operands;
  std::size_t depth = 1;
  bool is_in_parentheses = false;
  bool is_alike_at_all_steps = false;
  bool has_anchor_within = false;
  // If not, all of its series have the same name or none, so dropping it leaves them apart.
  bool may_mix_names = false;

  double number = 0;
  std::string text;

  // Of a selector or a subquery.
  std::vector<Matcher> matchers;
  Millis range = 0;
  Millis step = 0;
  Millis offset = 0;
  std::optional<Anchor> anchor;
  Need need = Need::latest;
  std::optional<LabelChoice> summed_by;  // As in a Read.

  // Of an aggregation, an operator or a sign.
  Aggregator aggregator = Aggregator::sum;
  Operator op = Operator::add;
  LabelChoice grouping;
  bool gives_bool = false;
  Many many = Many::neither;
  std::vector<std::string> copied_labels;  // From the side that has one.

  const Function* function = nullptr;
};

}  // namespace grove::promql
