#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/tabular/input_file.h"

namespace grove {

using Cells = std::span<const std::string_view>;

// Says in words what a row lacks to be the header, or nothing if it is one.
using HeaderCheck = std::function<std::string(Cells)>;

// Splits CSV as people save it into rows of trimmed cells. It takes a byte-order mark, any line ends and
// any of the separators , ; tab |, and passes over blank rows and what stands above the header.
// Only fill() waits for input, so a caller can serve rows as they arrive. Throws UserError with the line.
class CsvReader {
 public:
  static constexpr std::size_t max_row_bytes = std::size_t{64} << 20;
  static constexpr std::size_t max_lines_above_header = 1000;

  // The first row is the first line that passes the check with some separator. With `row_names`, each later
  // row starts with a cell that has no title, and is dropped. R's quoted row numbers are dropped anyway.
  CsvReader(InputFile& input, HeaderCheck check_header, bool row_names = false);

  // In a stream, a last row with no line end is then broken: a writer that dies leaves the start of one.
  void distrust_open_end() { distrusts_open_end_ = true; }
  // Reads more input. Returns false once all has been read and given out.
  bool fill();
  // Moves to the next row that fill() has completed, if there is one.
  bool next_row();
  // Valid until the next call of either.
  Cells cells() const { return cells_; }
  std::uint64_t line() const { return line_; }
  char separator() const { return separator_; }
  // The starts of the lines above the header.
  const std::vector<std::string>& preamble() const { return preamble_; }
  // Whether the input so far stops in the middle of a row.
  bool within_row() const { return start_ < end_; }
  // Whether the present row is the last, and has no line end.
  bool is_open_ended() const { return ended_ && !within_row(); }

  [[noreturn]] void fail(std::string_view cause) const;

 private:
  struct Split {
    const char* end = nullptr;  // The row's line end, or null if the input so far does not hold it.
    std::uint64_t inner_lines = 0;
    bool has_stray_quote = false;  // Which has joined lines that were rows of their own.
  };

  bool find_header();
  void check_start();
  void drop_row_name(bool quoted);
  Split split(const char* at, const char* end, char separator);
  static const char* skip_quoted(const char* at, const char* end, Split& row);
  std::string_view unquote(std::string_view text);
  void skip_line_end();
  [[noreturn]] void fail_without_header() const;

  InputFile& input_;
  HeaderCheck check_header_;
  std::optional<bool> row_names_;  // Unknown before the first row below the header.
  std::size_t header_size_ = 0;
  std::vector<char> buffer_;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
  bool ended_ = false;
  bool distrusts_open_end_ = false;
  bool is_cut_off_ = false;
  bool after_carriage_return_ = false;
  char separator_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_ = 1;
  std::vector<std::string> preamble_;
  std::ptrdiff_t most_titles_ = -1;
  std::string likeliest_header_;  // What the line with the most titles lacks, and how it reads.
  std::vector<std::string_view> cells_;
  std::list<std::string> unescaped_;
};

// Throws if the row has a filled cell past the header's last, as an unquoted decimal comma makes.
void require_no_surplus_cells(const CsvReader& reader, std::size_t header_size,
                              std::string_view more_advice = "");

}  // namespace grove
