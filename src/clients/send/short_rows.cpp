#include "clients/send/short_rows.h"

#include <fmt/format.h>

namespace grove::send {

void ShortRows::add_short(const CsvReader& reader, const Columns& columns) {
  const Cells cells = reader.cells();
  ++short_;
  for (const Columns::Values& values : columns.values) {
    if (values.column >= cells.size()) break;
    if (cells[values.column].empty()) continue;
    const bool is_last = values.column + 1 == cells.size();
    const bool lacks_status = std::ranges::any_of(
        values.statuses, [&](const Columns::Status& one) { return one.column >= cells.size(); });
    if (is_last) line_ending_in_value_ = reader.line();
    if (lacks_status || (is_last && reader.is_open_ended())) line_with_more_signs_ = reader.line();
  }
}

std::string ShortRows::doubt() const {
  const std::uint64_t line = line_with_more_signs_ != 0 ? line_with_more_signs_ : line_ending_in_value_;
  const std::uint64_t full_rows_for_each = line_with_more_signs_ != 0 ? 3 : 20;
  if (line == 0 || full_ < full_rows_for_each * short_) return "";
  return fmt::format(
      "line {}: the row has fewer cells than the others, so it may be cut short; delete it, or add its "
      "separators",
      line);
}

}  // namespace grove::send
