#include "nodes/promql/parser.h"

#include <fmt/format.h>

#include <tao/pegtl.hpp>

#include "model/campus/json_value.h"
#include "nodes/promql/expression_builder.h"

namespace grove::promql {
namespace {

// NOLINTBEGIN(bugprone-macro-parentheses)
#define KEYWORD(word) seq<TAO_PEGTL_ISTRING(word), not_at<NameLetter>>
// NOLINTEND(bugprone-macro-parentheses)

// No rule fails after one of its steps has been taken, since the builder cannot go back.
namespace grammar {

using namespace tao::pegtl;
using Build = ExpressionBuilder;

// Gives the text of the rules to a step of the builder. A rule that derives from it takes no step.
template <void (Build::*Step)(Build::Text), class... Rules>
struct Then : seq<Rules...> {};

template <class Rule>
struct Action : nothing<Rule> {};
template <void (Build::*Step)(Build::Text), class... Rules>
struct Action<Then<Step, Rules...>> {
  template <class Input>
  static void apply(const Input& in, Build& builder, std::size_t& place) {
    place = in.begin() - in.input().begin();
    (builder.*Step)(in.string_view());
  }
};

// A rule under `must` says what it is.
template <class Rule>
struct Control : normal<Rule> {
  template <class Input>
  [[noreturn]] static void raise(const Input& in, Build& /*builder*/, std::size_t& place) {
    place = in.current() - in.begin();
    throw UserError(
        fmt::format("expected {}, but found {}", Rule::wanted,
                    in.empty() ? "the end" : shown({in.current(), std::min<std::size_t>(in.size(), 20)})));
  }
};

struct Gap : star<sor<one<' ', '\t', '\r', '\n'>, seq<one<'#'>, star<not_one<'\r', '\n'>>>>> {};
template <class... Rules>
struct Token : seq<Rules..., Gap> {};
template <char Letter>
struct Mark : Token<one<Letter>> {
  static constexpr std::array<char, 4> quoted{'\'', Letter, '\''};
  static constexpr const char* wanted = quoted.data();
};

struct NameLetter : sor<identifier_other, one<':'>> {};
struct Name : seq<not_at<digit>, plus<NameLetter>> {};

struct Exponent : seq<one<'e', 'E'>, opt<one<'+', '-'>>, plus<digit>> {};
struct Decimal
    : seq<sor<seq<plus<digit>, opt<one<'.'>, star<digit>>>, seq<one<'.'>, plus<digit>>>, opt<Exponent>> {};
struct Hexadecimal : seq<istring<'0', 'x'>, plus<xdigit>> {};
struct Number
    : sor<seq<sor<Hexadecimal, Decimal>, not_at<identifier_other>>, KEYWORD("inf"), KEYWORD("nan")> {};
struct Duration : Token<Then<&Build::note_duration, digit, star<sor<alnum, one<'.'>>>>> {
  static constexpr const char* wanted = "a length of time such as 5m";
};

template <char Quote>
struct EscapeCode
    : sor<one<'a', 'b', 'f', 'n', 'r', 't', 'v', '\\', Quote>, rep<3, odigit>, seq<one<'x'>, rep<2, xdigit>>,
          seq<one<'u'>, rep<4, xdigit>>, seq<one<'U'>, rep<8, xdigit>>> {
  static constexpr const char* wanted = "an escape such as \\n or \\\\";
};
template <char Quote>
struct QuotedWith : seq<one<Quote>,
                        star<sor<Then<&Build::add_letters, plus<not_one<Quote, '\\', '\n'>>>,
                                 Then<&Build::add_escape, one<'\\'>, must<EscapeCode<Quote>>>>>,
                        must<Mark<Quote>>> {};
struct Raw : seq<one<'`'>, Then<&Build::add_letters, star<not_one<'`'>>>, must<Mark<'`'>>> {};
struct Quoted : sor<QuotedWith<'"'>, QuotedWith<'\''>, Raw> {
  static constexpr const char* wanted = "a quoted string";
};

template <class Item, char End>
struct ItemsUntil : seq<opt<list_tail<Item, Mark<','>>>, must<Mark<End>>> {};
struct LabelList : seq<Mark<'('>, ItemsUntil<Token<Then<&Build::list_label, identifier>>, ')'>> {
  static constexpr const char* wanted = "a list of labels in parentheses";
};

struct MatcherSign : Token<Then<&Build::set_matcher_kind,
                                sor<string<'=', '~'>, string<'!', '~'>, string<'!', '='>, one<'='>>>> {
  static constexpr const char* wanted = "=, !=, =~ or !~";
};
using LabelMatcher = Then<&Build::add_matcher, Token<Then<&Build::set_matcher_label, identifier>>,
                          must<MatcherSign>, must<Quoted>>;
struct Matchers : seq<Mark<'{'>, ItemsUntil<LabelMatcher, '}'>> {};
struct Reserved : sor<KEYWORD("bool"), KEYWORD("on"), KEYWORD("ignoring"), KEYWORD("group_left"),
                      KEYWORD("group_right"), KEYWORD("atan2")> {};
struct Selector : seq<Then<&Build::end_selector, not_at<Reserved>,
                           Token<Then<&Build::begin_selector, sor<Name, at<one<'{'>>>>>, opt<Matchers>>> {
  static constexpr const char* wanted = "a selector";
};

struct Whole;
using Argument = Then<&Build::add_argument, Whole>;
struct Arguments : seq<Mark<'('>, sor<Mark<')'>, seq<list<Argument, Mark<','>>, must<Mark<')'>>>>> {
  static constexpr const char* wanted = "'('";
};
struct By : Token<KEYWORD("by")> {};
struct Without : Token<KEYWORD("without")> {};
struct Grouping : sor<Then<&Build::group_by, By, must<LabelList>>,
                      Then<&Build::group_without, Without, must<LabelList>>> {};
struct Call
    : seq<at<Name, Gap, sor<one<'('>, By, Without>>, Token<Then<&Build::begin_call, Name>>,
          Then<&Build::end_call, sor<seq<Grouping, must<Arguments>>, seq<Arguments, opt<Grouping>>>>> {};

struct Primary : sor<Token<Then<&Build::add_number, Number>>, Then<&Build::add_text, Quoted>,
                     Then<&Build::close_parentheses, Mark<'('>, Whole, must<Mark<')'>>>, Call, Selector> {
  static constexpr const char* wanted = "an expression";
};

struct Subquery : seq<Then<&Build::begin_subquery, Mark<':'>>, opt<Then<&Build::set_subquery_step, Duration>>,
                      must<Mark<']'>>> {};
struct Brackets : seq<Mark<'['>, must<Duration>, sor<Subquery, Then<&Build::add_range, must<Mark<']'>>>>> {};
struct Offset : seq<Token<KEYWORD("offset")>, Then<&Build::add_offset, opt<Mark<'-'>>, must<Duration>>> {};
struct AnchorTime : sor<Then<&Build::anchor_at_start, Token<KEYWORD("start")>, Mark<'('>, Mark<')'>>,
                        Then<&Build::anchor_at_end, Token<KEYWORD("end")>, Mark<'('>, Mark<')'>>,
                        Token<Then<&Build::anchor_at_time, opt<one<'+', '-'>, star<space>>, Number>>> {
  static constexpr const char* wanted = "a Unix time, start() or end()";
};
struct Term : seq<star<Token<Then<&Build::add_sign, one<'+', '-'>>>>, must<Primary>,
                  star<sor<Brackets, Offset, seq<Mark<'@'>, must<AnchorTime>>>>> {};

struct OperatorName : sor<seq<one<'=', '!', '<', '>'>, one<'='>>, one<'<', '>', '+', '-', '*', '/', '%', '^'>,
                          KEYWORD("and"), KEYWORD("or"), KEYWORD("unless"), KEYWORD("atan2")> {};
struct Matching : seq<sor<Then<&Build::match_on, Token<KEYWORD("on")>, must<LabelList>>,
                          Then<&Build::match_ignoring, Token<KEYWORD("ignoring")>, must<LabelList>>>,
                      opt<sor<Then<&Build::group_left, Token<KEYWORD("group_left")>, opt<LabelList>>,
                              Then<&Build::group_right, Token<KEYWORD("group_right")>, opt<LabelList>>>>> {};
struct Infix : seq<Token<Then<&Build::add_operator, OperatorName>>,
                   opt<Then<&Build::give_bool, Token<KEYWORD("bool")>>>, opt<Matching>> {};

struct Whole : seq<Then<&Build::begin_expression>, list<Term, Infix>, Then<&Build::end_expression>> {};

struct End : eof {
  static constexpr const char* wanted = "an operator or the end";
};
struct SelectorEnd : eof {
  static constexpr const char* wanted = "the end of the selector";
};

}  // namespace grammar

#undef KEYWORD

template <class... Rules>
Expression parse_as(std::string_view text) {
  if (text.size() > max_query_bytes)
    throw UserError(fmt::format("a query may have at most {} bytes", max_query_bytes));
  if (!is_utf8(text)) throw UserError("the query is not UTF-8");
  ExpressionBuilder builder;
  std::size_t place = 0;
  try {
    tao::pegtl::memory_input<tao::pegtl::tracking_mode::lazy, tao::pegtl::eol::lf, const char*> in(text, "");
    tao::pegtl::parse<tao::pegtl::seq<grammar::Gap, Rules...>, grammar::Action, grammar::Control>(in, builder,
                                                                                                  place);
  } catch (const UserError& error) {
    throw UserError(fmt::format("parse error at byte {}: {}", place + 1, error.what()));
  }
  return builder.take_result();
}

}  // namespace

Expression parse(std::string_view query) {
  return parse_as<grammar::Whole, tao::pegtl::must<grammar::End>>(query);
}

std::vector<Matcher> parse_selector(std::string_view text) {
  return parse_as<tao::pegtl::must<grammar::Selector, grammar::SelectorEnd>>(text).matchers;
}

}  // namespace grove::promql
