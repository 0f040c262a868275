#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "io/tabular/csv_reader.h"
#include "io/tabular/number_style.h"
#include "model/campus/decimal.h"

namespace grove {

// A whole CSV file in memory. Every failure is a UserError that names the file and the line.
class Table {
 public:
  static constexpr std::size_t max_bytes = std::size_t{1} << 30;

  // See CsvReader for the header. Rows have a cell, perhaps empty, for each of its columns.
  Table(const std::string& path, const HeaderCheck& check_header, std::optional<char> decimal_mark);

  // Row 0 is the header.
  std::size_t rows() const { return lines_.size(); }
  std::size_t columns() const { return columns_; }
  std::vector<std::string_view> header() const;
  // Empty for a column that the file lacks.
  std::string_view cell(std::size_t row, std::optional<std::size_t> column) const;
  std::uint64_t line(std::size_t row) const { return lines_[row]; }

  // Lets all of a column's numbers show what the decimal mark is, before any is read.
  void study_numbers(std::optional<std::size_t> column);
  // `text` is from that cell, or is all of it.
  Decimal number(std::size_t row, std::size_t column, std::string_view text);

  [[noreturn]] void fail(std::size_t row, std::string_view cause) const;

 private:
  void add_row(const CsvReader& reader);

  std::string name_;
  std::size_t columns_ = 0;
  std::string text_;
  std::vector<std::uint32_t> cell_ends_{0};
  std::vector<std::uint64_t> lines_;
  std::optional<NumberStyle> numbers_;
};

}  // namespace grove
