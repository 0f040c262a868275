#include "io/tabular/csv_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/errors.h"
#include "io/tabular/cell_text.h"

namespace grove {
namespace {

constexpr std::size_t block_bytes = std::size_t{256} << 10;
constexpr std::string_view separators = ",;\t| ";
constexpr std::size_t max_preamble_line_bytes = 1024;

using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

// The first separator or line end from `at` on, a word at a time. There must be one, and a word after it.
const char* find_cell_end(const char* at, char separator) {
  constexpr Word ones = 0x0101010101010101;
  for (;; at += sizeof(Word)) {
    Word word = 0;
    std::memcpy(&word, at, sizeof(word));
    // Sets the top bit of the first byte that matches, and of none before it.
    const auto matches = [word](char byte) { return ((word ^ ones * byte) - ones) & ~word & ones << 7; };
    const Word found = matches(separator) | matches('\n') | matches('\r');
    if (found != 0) return at + std::countr_zero(found) / 8;
  }
}

bool is_line_end(char byte) { return byte == '\n' || byte == '\r'; }

bool could_be_title(std::string_view cell) { return !cell.empty() && !absl::ascii_isdigit(cell[0]); }

// A row that is blank, or has only a code block's fence or a report's "*** End ***".
inline bool is_filler(Cells row) {
  const std::string_view first = row[0];
  const bool may_be = first.empty() || first == "```" || (first.starts_with("***") && first.ends_with("***"));
  return may_be && std::ranges::all_of(row.subspan(1), &std::string_view::empty);
}

}  // namespace

CsvReader::CsvReader(InputFile& input, HeaderCheck check_header, bool row_names)
    : input_(input),
      check_header_(std::move(check_header)),
      row_names_(row_names ? std::optional(true) : std::nullopt) {}

void CsvReader::fail(std::string_view cause) const {
  throw UserError(fmt::format("line {}: {}", line_, cause));
}

void CsvReader::fail_without_header() const {
  if (likeliest_header_.empty())
    throw UserError(fmt::format("it is empty, but needs a header with {}", check_header_({})));
  throw UserError(fmt::format("found no header with {}", likeliest_header_));
}

bool CsvReader::fill() {
  line_ = next_line_;
  if (ended_) {
    if (is_cut_off_)
      fail("the stream ends without a line end, so its last row may be cut off, and is not sent");
    if (separator_ == 0) fail_without_header();
    if (within_row()) fail("a quote opens here and never closes");
    return false;
  }
  const std::size_t kept = end_ - start_;
  if (kept > max_row_bytes)
    fail(fmt::format("the row is longer than {} MiB; is a quote left open?", max_row_bytes >> 20));
  if (start_ > 0) std::memmove(buffer_.data(), buffer_.data() + start_, kept);
  // A long row is split anew after each read, so the reads grow with it.
  const std::size_t wanted = std::max(block_bytes, kept);
  buffer_.resize(std::max(buffer_.size(), kept + wanted + 1 + sizeof(Word)));
  start_ = 0;
  end_ = kept;
  do {
    const std::size_t size = input_.read({buffer_.data() + end_, kept + wanted - end_});
    end_ += size;
    ended_ = size == 0;
  } while (!ended_ && end_ < kept + wanted && input_.ready_within({}));
  if (ended_ && distrusts_open_end_ && !input_.can_rewind()) {
    const std::string_view rest(buffer_.data(), end_);
    is_cut_off_ = rest.find_first_not_of(" \t", rest.find_last_of("\r\n") + 1) != rest.npos;
  }
  if (ended_ && !is_cut_off_) buffer_[end_++] = '\n';
  buffer_[end_] = '\n';  // Stops the scan of a cell without a bounds check.
  return true;
}

inline void CsvReader::skip_line_end() {
  after_carriage_return_ = buffer_[start_++] == '\r';
  ++next_line_;
}

bool CsvReader::next_row() {
  while (within_row()) {
    if (std::exchange(after_carriage_return_, false) && buffer_[start_] == '\n') {
      ++start_;
      continue;
    }
    line_ = next_line_;
    if (separator_ == 0) {
      if (!find_header()) return false;
      if (separator_ == 0) continue;
    }
    const Split row = split(&buffer_[start_], &buffer_[end_], separator_);
    if (row.end == nullptr) return false;
    if (row.has_stray_quote) fail("a quote opens here, and the next one is within a cell of a later line");
    const bool quoted = buffer_[start_] == '"';
    start_ = row.end - buffer_.data();
    next_line_ += row.inner_lines;
    skip_line_end();
    if (is_filler(cells_)) continue;
    if (row_names_.value_or(true)) [[unlikely]]
      drop_row_name(quoted);
    return true;
  }
  return false;
}

void CsvReader::drop_row_name(bool quoted) {
  if (header_size_ == 0) {
    header_size_ = cells_.size();
    return;
  }
  if (!row_names_) {
    row_names_ = quoted && cells_.size() == header_size_ + 1 && !cells_.back().empty() &&
                 std::ranges::all_of(cells_[0], absl::ascii_isdigit);
  }
  if (*row_names_ && cells_.size() > 1) cells_.erase(cells_.begin());
}

// Sets the separator if the next line is the header, and otherwise drops that line. False if it is
// incomplete.
bool CsvReader::find_header() {
  const char* const line_end = std::find_if(&buffer_[start_], &buffer_[end_], is_line_end);
  if (line_ == 1) check_start();
  if (line_end == &buffer_[end_]) return false;
  const std::string_view line(&buffer_[start_], line_end);
  for (const char separator : separators) {
    // R separates with spaces, and then quotes every title.
    if (trimmed(line).empty() || (separator == ' ' && line.find("\" \"") == std::string_view::npos)) break;
    if (split(&buffer_[start_], &buffer_[end_], separator).end == nullptr) continue;
    const std::string lack = check_header_(cells_);
    if (lack.empty()) {
      separator_ = separator;
      return true;
    }
    if (const auto titles = std::ranges::count_if(cells_, could_be_title); titles > most_titles_) {
      most_titles_ = titles;
      likeliest_header_ = fmt::format("{}; line {} reads {}", lack, line_, shown(line));
    }
  }
  preamble_.emplace_back(line.substr(0, max_preamble_line_bytes));
  if (line_ > max_lines_above_header) fail_without_header();
  start_ = line_end - buffer_.data();
  skip_line_end();
  return true;
}

void CsvReader::check_start() {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  const std::string_view start(&buffer_[start_], std::min<std::size_t>(end_ - start_, 16));
  if (start.starts_with(byte_order_mark)) start_ += byte_order_mark.size();
  if (start.find('\0') != std::string_view::npos) {
    fail("this is not UTF-8 text, but perhaps UTF-16 or a workbook; save it as \"CSV UTF-8\"");
  }
}

CsvReader::Split CsvReader::split(const char* at, const char* end, char separator) {
  Split row;
  cells_.clear();
  if (!unescaped_.empty()) unescaped_.clear();
  for (;; ++at) {
    while (*at == ' ') ++at;
    const char* first = at;
    std::string_view cell;
    if (*at == '"') [[unlikely]] {
      at = skip_quoted(at, end, row);
      if (at == nullptr) return {};
      cell = unquote({first + 1, at - 1});
    }
    const char* const rest = at;
    at = find_cell_end(at, separator);
    if (at == end) return {};
    // Text after a closing quote means that the quotes were no CSV quotes, as in: "A" wing.
    if (rest == first) {
      cell = {first, at};
    } else if (!trimmed({rest, at}).empty()) {
      cell = {first, at};
      row.has_stray_quote |= std::ranges::any_of(cell, is_line_end);
    }
    cell = trimmed(cell);
    cells_.emplace_back(cell.data(), cell.size());
    if (*at != separator) break;
  }
  row.end = at;
  return row;
}

// Returns the place after the closing quote, or null.
const char* CsvReader::skip_quoted(const char* at, const char* end, Split& row) {
  for (++at; at < end; ++at) {
    if (*at == '\n') ++row.inner_lines;
    if (*at != '"') continue;
    ++at;
    if (*at != '"') return at;
  }
  return nullptr;
}

std::string_view CsvReader::unquote(std::string_view text) {
  if (text.find('"') == std::string_view::npos) return text;
  return unescaped_.emplace_back(absl::StrReplaceAll(std::string(text), {{"\"\"", "\""}}));
}

void require_no_surplus_cells(const CsvReader& reader, std::size_t header_size,
                              std::string_view more_advice) {
  const Cells cells = reader.cells();
  if (cells.size() <= header_size ||
      std::ranges::all_of(cells.subspan(header_size), &std::string_view::empty))
    return;
  reader.fail(
      fmt::format("the row has {} cells, but the header has {}; a value that holds a '{}' needs quotes{}",
                  cells.size(), header_size, reader.separator(), more_advice));
}

}  // namespace grove
