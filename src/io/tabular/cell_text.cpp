#include "io/tabular/cell_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace grove {
namespace {

// The size of the one that `text` starts with, or 0.
std::size_t prefix_size(std::string_view text, std::initializer_list<std::string_view> prefixes) {
  const auto* found = std::ranges::find_if(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
  return found == prefixes.end() ? 0 : found->size();
}

// Copies `text`, and calls before_formula(copy) ahead of each sign that could start a formula.
std::string copy_around_formulas(std::string_view text, auto before_formula) {
  std::string copy;
  for (bool starts_cell = true; !text.empty();) {
    if (starts_cell && prefix_size(text, {"=", "+", "-", "@", "\uff1d", "\uff0b", "\uff0d", "\uff20"}) != 0)
      before_formula(copy);
    // A name's own apostrophe is passed over too, so that it is never taken for a guard.
    const std::size_t passed =
        starts_cell ? prefix_size(text, {" ", "\u00a0", "\u3000", "\ufeff", "\"", "'"}) : 0;
    starts_cell = passed != 0 || text.front() == ';' || static_cast<unsigned char>(text.front()) < ' ';
    const std::size_t size = std::max<std::size_t>(passed, 1);
    copy += text.substr(0, size);
    text.remove_prefix(size);
  }
  return copy;
}

}  // namespace

std::string_view trim_any_spaces(std::string_view text) {
  for (std::size_t before = 0; before != text.size();) {
    before = text.size();
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00a0", "\ufeff"}) {
      while (text.starts_with(space)) text.remove_prefix(space.size());
      while (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

std::string_view without_unit(std::string_view title) {
  return trimmed(title.substr(0, title.find_first_of("([")));
}

std::optional<std::size_t> find_column(std::span<const std::string_view> header,
                                       std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    for (std::size_t column = 0; column < header.size(); ++column) {
      if (folded(without_unit(header[column])) == name) return column;
    }
  }
  return std::nullopt;
}

std::string missing_columns(
    std::initializer_list<std::pair<std::string_view, std::optional<std::size_t>>> columns) {
  std::vector<std::string> names;
  for (const auto& [name, column] : columns) {
    if (!column) names.push_back(shown(name));
  }
  return names.empty() ? ""
                       : fmt::format("the column{} {}", names.size() > 1 ? "s" : "", fmt::join(names, ", "));
}

std::string csv_cell(std::string_view text) {
  std::string cell = copy_around_formulas(text, [](std::string& copy) { copy += '\''; });
  if (cell.find_first_of(",\"\r\n") == std::string::npos) return cell;
  return fmt::format("\"{}\"", absl::StrReplaceAll(cell, {{"\"", "\"\""}}));
}

std::string without_formula_guards(std::string_view cell) {
  return copy_around_formulas(cell, [](std::string& copy) {
    if (copy.ends_with('\'')) copy.pop_back();
  });
}

}  // namespace grove
