#pragma once

#include <cstdint>
#include <string>

#include "clients/send/columns.h"

namespace grove::send {

// Finds a row that was cut short, as by a power cut, in a file that does not just leave out blank cells.
class ShortRows {
 public:
  void add(const CsvReader& reader, const Columns& columns) {
    if (reader.cells().size() < columns.titles.size()) return add_short(reader, columns);
    ++full_;
  }

  // Why the file must stop, once all its rows are added, or "".
  std::string doubt() const;

 private:
  void add_short(const CsvReader& reader, const Columns& columns);

  std::uint64_t full_ = 0;
  std::uint64_t short_ = 0;
  std::uint64_t line_ending_in_value_ = 0;
  std::uint64_t line_with_more_signs_ = 0;  // It also lacks its status or its line end.
};

}  // namespace grove::send
