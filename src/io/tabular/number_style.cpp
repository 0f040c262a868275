#include "io/tabular/number_style.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "io/tabular/cell_text.h"
#include "model/campus/decimal.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

// One to three digits, and then groups of three with one kind of mark before each.
bool is_grouped(std::string_view whole) {
  if (whole.starts_with('-') || whole.starts_with('+')) whole.remove_prefix(1);
  if (whole.size() < 5 || whole.size() % 4 == 0 || whole[0] == '0') return false;
  const char mark = whole[whole.size() - 4];
  for (std::size_t at = 0; at < whole.size(); ++at) {
    const bool wants_mark = (whole.size() - at) % 4 == 0;
    if (wants_mark ? whole[at] != mark : !absl::ascii_isdigit(whole[at])) return false;
  }
  return std::string_view(".,' ").find(mark) != std::string_view::npos;
}

}  // namespace

// Spreadsheets separate with semicolons where the comma is the decimal mark.
NumberStyle::NumberStyle(char separator, std::optional<char> decimal_mark, Proof proof)
    : usual_mark_(separator == ';' ? ',' : '.'),
      proof_(proof),
      told_(decimal_mark.has_value()),
      certain_mark_(decimal_mark.value_or(0)) {}

std::string NumberStyle::describe_doubt(std::string_view cell) {
  return fmt::format(
      "the mark in {} could set off decimals or thousands; say which with --decimal point or --decimal comma",
      shown(cell));
}

void NumberStyle::learn(char decimal_mark, bool other_mark_groups) {
  (decimal_mark == '.' ? point_ : comma_).decimals = true;
  (decimal_mark == '.' ? comma_ : point_).thousands |= other_mark_groups;
  certain_mark_ = point_.decimals && comma_.decimals ? '\0' : decimal_mark;
}

NumberStyle::Plain NumberStyle::read_unusual(std::string_view cell) {
  const bool may_have_unit = cell.find_first_not_of("0123456789.,-") != std::string_view::npos;
  const auto [number, unit] = may_have_unit ? split_off_unit(cell) : NumberAndUnit{cell};
  Plain plain = read_number(number);
  if (!unit.empty()) plain.text = with_unit_ = fmt::format("{} {}", plain.text, unit);
  return plain;
}

NumberStyle::Plain NumberStyle::read_number(std::string_view cell) {
  if (told_) return without_groups(cell, certain_mark_).value_or(Plain{cell, certain_mark_});
  const auto points = std::ranges::count(cell, '.');
  const auto commas = std::ranges::count(cell, ',');
  const char last = points + commas == 0 ? '.' : cell[cell.find_last_of(".,")];
  if (points + commas == 1 && NumberText::scan(cell, last)) return read_one_mark(cell, last);
  const char mark = (last == '.' ? points : commas) > 1 ? other_mark(last) : last;
  const auto plain = without_groups(cell, mark);
  if (plain && points + commas > 0) learn(mark, points + commas > 1);
  return plain.value_or(Plain{cell});
}

NumberStyle::Plain NumberStyle::read_one_mark(std::string_view cell, char mark) {
  if (!is_grouped(cell)) {
    learn(mark, proof_ == Proof::decimal_comma && mark == ',' && usual_mark_ == ',');
    return {cell, mark};
  }
  // One stray 1.5 must not make a thousand of 21,125.
  const Use& use = use_of(mark);
  if (use.thousands && !use.decimals) return *without_groups(cell, other_mark(mark));
  assumed_ = assumed_ || !use.decimals;
  return {cell, mark, use_of(other_mark(mark)).decimals || (!use.decimals && mark != usual_mark_),
          !use.decimals};
}

std::optional<NumberStyle::Plain> NumberStyle::without_groups(std::string_view cell, char decimal_mark) {
  ungrouped_ = absl::StrReplaceAll(std::string(cell), {{"\u00a0", " "}, {"\u202f", " "}, {"\u2019", "'"}});
  const std::size_t whole = std::min(ungrouped_.find(decimal_mark), ungrouped_.size());
  if (!is_grouped(std::string_view(ungrouped_).substr(0, whole))) return std::nullopt;
  const auto whole_end = ungrouped_.begin() + static_cast<std::ptrdiff_t>(whole);
  ungrouped_.erase(std::remove(ungrouped_.begin(), whole_end, char{ungrouped_[whole - 4]}), whole_end);
  if (!NumberText::scan(ungrouped_, decimal_mark)) return std::nullopt;
  return Plain{ungrouped_, decimal_mark};
}

}  // namespace grove
