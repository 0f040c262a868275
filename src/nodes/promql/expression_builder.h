#pragma once

#include "nodes/promql/expression.h"

namespace grove::promql {

// Makes an expression from the parts that the grammar finds, in the order of the text, and checks its types.
// Each step gets the text that it stands for, and throws UserError.
class ExpressionBuilder {
 public:
  using Text = std::string_view;

  // They bound the stack that parsing and evaluating take, and the memory of a parsed query.
  static constexpr std::size_t max_depth = 128;
  static constexpr std::size_t max_parts = 4096;
  static constexpr std::size_t max_patterns = 64;

  Expression take_result() { return pop(); }

  void begin_expression(Text);
  void end_expression(Text);
  void close_parentheses(Text) { operands_.back().is_in_parentheses = true; }
  void add_sign(Text sign);
  void add_operator(Text name);
  void add_number(Text text);

  // A quoted text comes in pieces.
  void add_letters(Text letters) { quoted_ += letters; }
  void add_escape(Text escape);
  void add_text(Text);

  // The clause that follows a list takes its labels.
  void list_label(Text name);
  void match_on(Text) { waiting_.back().expression.grouping = take_labels(false); }
  void match_ignoring(Text) { waiting_.back().expression.grouping = take_labels(true); }
  void give_bool(Text) { waiting_.back().expression.gives_bool = true; }
  void group_left(Text) { set_many(Expression::Many::left); }
  void group_right(Text) { set_many(Expression::Many::right); }

  // Of a function or an aggregation.
  void begin_call(Text name);
  void group_by(Text) { set_grouping(false); }
  void group_without(Text) { set_grouping(true); }
  void add_argument(Text);
  void end_call(Text);

  void begin_selector(Text name);
  void set_matcher_label(Text name) { matcher_label_ = name; }
  void set_matcher_kind(Text sign);
  void add_matcher(Text);
  void end_selector(Text);

  // These apply to the last operand.
  void note_duration(Text text);
  void add_range(Text);
  void begin_subquery(Text);
  void set_subquery_step(Text) { operands_.back().step = duration_; }
  void add_offset(Text text);
  void anchor_at_time(Text text);
  void anchor_at_start(Text) { add_anchor({Anchor::Kind::start}); }
  void anchor_at_end(Text) { add_anchor({Anchor::Kind::end}); }

 private:
  // An operator whose right side is still to come, or with a rank of 0 the start of an expression.
  struct Waiting {
    int rank = 0;
    Expression expression;
  };

  void count_part();
  void count_pattern();
  void push(Expression expression);
  Expression pop();
  void apply_operators_from(int rank);
  LabelChoice take_labels(bool leaves_out);
  void set_many(Expression::Many many);
  void set_grouping(bool leaves_out);
  void add_anchor(Anchor anchor);
  Expression& last_selector(std::string_view modifier);

  std::vector<Expression> operands_;
  std::vector<Waiting> waiting_;
  std::size_t nesting_ = 0;
  std::size_t parts_ = 0;
  std::size_t patterns_ = 0;
  std::string quoted_;
  std::vector<std::string> listed_;
  Text selector_name_;
  Text matcher_label_;
  Matcher::Kind matcher_kind_ = Matcher::Kind::equal;
  Millis duration_ = 0;
};

}  // namespace grove::promql
