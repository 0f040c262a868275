#include "io/tabular/cell_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace grove {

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
  std::string cell = fmt::format("{}{}", text.find_first_of("=+-@") == 0 ? "'" : "", text);
  if (cell.find_first_of(",\"\r\n") == std::string::npos) return cell;
  return fmt::format("\"{}\"", absl::StrReplaceAll(cell, {{"\"", "\"\""}}));
}

}  // namespace grove
