#include "nodes/promql/relabelling.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <charconv>

#include "model/campus/json_value.h"
#include "nodes/promql/series_list.h"

namespace grove::promql {
namespace {

// Values may be joined to themselves at each level of a query.
constexpr std::size_t max_value_bytes = 1 << 20;

const std::string& label_name_in(const Expression& argument) {
  if (!is_label_name(argument.text))
    throw Unanswerable(shown(argument.text) + " cannot be the name of a label");
  return argument.text;
}

void append(std::string& value, std::string_view more) {
  if (value.size() + more.size() > max_value_bytes) throw Unanswerable("a label would be longer than 1 MiB");
  value += more;
}

class Replacement {
 public:
  explicit Replacement(const Expression& call) try
      : form_(call.operands[2].text),
        source_(call.operands[3].text),
        pattern_(compile_pattern("^(?:" + call.operands[4].text + ")$", call.text)),
        groups_(pattern_->NumberOfCapturingGroups() + 1) {
  } catch (const UserError& error) {
    throw Unanswerable(error.what());
  }

  // Nothing if the pattern does not match.
  std::optional<std::string> value_for(const Labels& labels, Budget& budget) {
    const std::string_view source = value_of(labels, source_);
    budget.spend(form_.size() + source.size() * groups_.size());
    if (!pattern_->Match(source, 0, source.size(), RE2::UNANCHORED, groups_.data(),
                         static_cast<int>(groups_.size())))
      return std::nullopt;
    std::string value;
    for (std::string_view rest = form_; !rest.empty();) append(value, take_piece(rest));
    return value;
  }

 private:
  // The form has $1, $name, ${1} and ${name} for groups, and $$ for a dollar sign. Any other $ stays.
  std::string_view take_piece(std::string_view& rest) const {
    const auto take = [&](std::size_t size) {
      return std::exchange(rest, rest.substr(size)).substr(0, size);
    };
    if (!rest.starts_with('$')) return take(std::min(rest.find('$'), rest.size()));
    if (rest.starts_with("$$")) return take(2).substr(1);
    const bool has_braces = rest.starts_with("${");
    const auto* const start = rest.begin() + (has_braces ? 2 : 1);
    const auto* const end = std::find_if_not(
        start, rest.end(), [](char letter) { return absl::ascii_isalnum(letter) || letter == '_'; });
    if (end != rest.end() && !absl::ascii_isascii(*end))
      throw Unanswerable(
          "in label_replace, write a group as ${1} if a character that is not ASCII follows it");
    if (start == end || (has_braces && (end == rest.end() || *end != '}'))) return take(1);
    take(end - rest.begin() + (has_braces ? 1 : 0));
    return group_named({start, end});
  }

  std::string_view group_named(std::string_view name) const {
    std::size_t number = groups_.size();
    if (std::from_chars(name.begin(), name.end(), number).ptr != name.end() ||
        (name.size() > 1 && name.starts_with('0'))) {
      const auto found = pattern_->NamedCapturingGroups().find(std::string(name));
      number = found == pattern_->NamedCapturingGroups().end() ? groups_.size() : found->second;
    }
    return number < groups_.size() ? std::string_view(groups_[number].data(), groups_[number].size()) : "";
  }

  std::string_view form_;
  std::string_view source_;
  std::shared_ptr<const RE2> pattern_;
  std::vector<re2::StringPiece> groups_;
};

std::string joined(const Expression& call, const Labels& labels) {
  const std::span<const Expression> sources = std::span(call.operands).subspan(3);
  std::string value;
  for (const Expression& source : sources) {
    if (&source != sources.data()) append(value, call.operands[2].text);
    append(value, value_of(labels, source.text));
  }
  return value;
}

}  // namespace

void relabel(const Expression& call, Operand operand, Budget& budget, SeriesSink sink) {
  const std::string& target = label_name_in(call.operands[1]);
  std::optional<Replacement> replacement;
  if (call.function->way == Function::Way::label_replace) {
    replacement.emplace(call);
  } else {
    std::ranges::for_each(std::span(call.operands).subspan(3), label_name_in);
  }
  SeriesMerger results(budget);
  operand([&](Series& series) {
    budget.spend_on_series(series.values.size() + call.operands.size());
    std::optional<std::string> value =
        replacement ? replacement->value_for(series.labels, budget) : joined(call, series.labels);
    if (value) set_label(series.labels, target, budget.keep(std::move(*value)));
    results.add(series);
  });
  results.pour_into(sink);
}

Labels labels_of_absent(const Expression& argument) {
  Labels labels;
  std::vector<std::string_view> fixed;
  for (const Matcher& matcher : argument.matchers) {
    const bool is_first =
        matcher.kind() == Matcher::Kind::equal && std::ranges::count(fixed, matcher.label()) == 0;
    if (is_first) fixed.emplace_back(matcher.label());
    set_label(labels, matcher.label(), is_first ? std::string_view(matcher.wanted()) : "");
  }
  drop_name(labels);
  return labels;
}

}  // namespace grove::promql
