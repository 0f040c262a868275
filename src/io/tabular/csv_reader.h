#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/tabular/input_file.h"

namespace grove {

using Cells = std::span<const std::string_view>;

// Splits CSV as people save it into rows of trimmed cells. It takes a byte-order mark, any line ends and
// any of the separators , ; tab |, and passes over blank rows and what stands above the header.
// Only fill() waits for input, so a caller can serve rows as they arrive. Throws UserError with the line.
class CsvReader {
 public:
  static constexpr std::size_t max_row_bytes = std::size_t{64} << 20;
  static constexpr std::size_t max_lines_above_header = 100;

  // The first row is the first line that `is_header` accepts with some separator. `wanted_header` describes
  // such a line, for the message if there is none.
  CsvReader(InputFile& input, std::function<bool(Cells)> is_header, std::string wanted_header);

  // Reads more input. Returns false once all has been read and given out.
  bool fill();
  // Moves to the next row that fill() has completed, if there is one.
  bool next_row();
  // Valid until the next call of either.
  Cells cells() const { return cells_; }
  std::uint64_t line() const { return line_; }
  char separator() const { return separator_; }
  // Whether the input so far stops in the middle of a row.
  bool within_row() const { return start_ < end_; }

  [[noreturn]] void fail(std::string_view cause) const;

 private:
  struct Split {
    const char* end = nullptr;  // The row's line end, or null if the input so far does not hold it.
    std::uint64_t inner_lines = 0;
  };

  bool find_header();
  void check_start();
  Split split(const char* at, const char* end, char separator);
  static const char* skip_quoted(const char* at, const char* end, Split& row);
  std::string_view unquote(std::string_view text);
  void skip_line_end();
  [[noreturn]] void fail_without_header() const;

  InputFile& input_;
  std::function<bool(Cells)> is_header_;
  std::string wanted_header_;
  std::vector<char> buffer_;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
  bool ended_ = false;
  bool after_carriage_return_ = false;
  char separator_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_ = 1;
  std::string first_line_;
  std::vector<std::string_view> cells_;
  std::list<std::string> unescaped_;
};

// Throws if the row has a filled cell past the header's last, as an unquoted decimal comma makes.
void require_no_surplus_cells(const CsvReader& reader, std::size_t header_size);

}  // namespace grove
