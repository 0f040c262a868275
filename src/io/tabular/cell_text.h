#pragma once

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "model/campus/json_value.h"
#include "model/campus/names.h"

namespace grove {

std::string_view trim_any_spaces(std::string_view text);

// Without the spaces around it, non-breaking ones included.
inline std::string_view trimmed(std::string_view text) {
  const auto is_plain = [](char byte) { return byte > ' ' && byte <= '~'; };
  return !text.empty() && is_plain(text.front()) && is_plain(text.back()) ? text : trim_any_spaces(text);
}

// A column's title without a "(unit)" or "[unit]" after it.
std::string_view without_unit(std::string_view title);

// The column of the first of `names` that the header has. Case, spaces and a unit do not matter.
std::optional<std::size_t> find_column(std::span<const std::string_view> header,
                                       std::initializer_list<std::string_view> names);

// For a HeaderCheck: names those of the columns that were not found.
std::string missing_columns(
    std::initializer_list<std::pair<std::string_view, std::optional<std::size_t>>> columns);

// As a cell of CSV output. An apostrophe goes before each sign that a spreadsheet could take for the start of
// a formula, also one that trims cells or splits them at semicolons or tabs.
std::string csv_cell(std::string_view text);

// Without those apostrophes.
std::string without_formula_guards(std::string_view cell);

// Without the one at its start, which is all that a unit can have.
inline std::string_view without_formula_guard(std::string_view cell) {
  return cell.starts_with('\'') && cell.find_first_of("=+-@") == 1 ? cell.substr(1) : cell;
}

}  // namespace grove
