#include "io/tabular/table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "model/campus/json_value.h"

namespace grove {

Table::Table(const std::string& path, const HeaderCheck& check_header, std::optional<char> decimal_mark) {
  InputFile input(path);
  name_ = input.name();
  try {
    CsvReader reader(input, check_header);
    while (reader.fill()) {
      while (reader.next_row()) add_row(reader);
    }
    numbers_.emplace(reader.separator(), decimal_mark, NumberStyle::Proof::decimal_comma);
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", name_, error.what()));
  }
}

void Table::add_row(const CsvReader& reader) {
  const Cells cells = reader.cells();
  if (lines_.empty()) {
    columns_ = cells.size();
  } else if (cells[0] == cell(0, 0) && std::ranges::equal(cells, header())) {
    return;  // Files that were joined end to end repeat their header.
  }
  require_no_surplus_cells(reader, columns_);
  for (std::size_t column = 0; column < columns_; ++column) {
    const std::string_view text = column < cells.size() ? cells[column] : "";
    if (!is_utf8(text))
      reader.fail(fmt::format("{} is not UTF-8 text; save the file as \"CSV UTF-8\"", shown(text)));
    text_ += text;
    cell_ends_.push_back(text_.size());
  }
  if (text_.size() + cell_ends_.size() * sizeof(cell_ends_[0]) > max_bytes) {
    reader.fail(fmt::format("the table is larger than the limit of {} MiB", max_bytes >> 20));
  }
  lines_.push_back(reader.line());
}

std::vector<std::string_view> Table::header() const {
  std::vector<std::string_view> titles(columns_);
  for (std::size_t column = 0; column < columns_; ++column) titles[column] = cell(0, column);
  return titles;
}

std::string_view Table::cell(std::size_t row, std::optional<std::size_t> column) const {
  if (!column) return {};
  const std::size_t index = row * columns_ + *column;
  return std::string_view(text_).substr(cell_ends_[index], cell_ends_[index + 1] - cell_ends_[index]);
}

void Table::study_numbers(std::optional<std::size_t> column) {
  for (std::size_t row = 1; column && row < rows(); ++row) numbers_->read(cell(row, column));
}

Decimal Table::number(std::size_t row, std::size_t column, std::string_view text) {
  const NumberStyle::Plain plain = numbers_->read(text);
  if (plain.in_doubt) fail(row, NumberStyle::describe_doubt(text));
  const auto number = parse_decimal(plain.text, plain.decimal_mark);
  if (!number)
    fail(row,
         fmt::format("{} in column {} is not a number", shown(cell(row, column)), shown(cell(0, column))));
  return *number;
}

void Table::fail(std::size_t row, std::string_view cause) const {
  throw UserError(fmt::format("{}: line {}: {}", name_, line(row), cause));
}

}  // namespace grove
