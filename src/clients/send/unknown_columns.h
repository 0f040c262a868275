#pragma once

#include <set>
#include <string>
#include <vector>

#include "clients/send/columns.h"

namespace grove::send {

// Whether an English word of a title is about a place, a calendar, a quantity or the like. A word that is
// missing here only makes the command ask.
bool is_harmless_word(std::string_view word);

// Finds a column whose title is not understood, and whose cells may be statuses. It needs no word of the
// file's language: such a cell is any word, or a code, in a column that holds no measurements.
class UnknownColumns {
 public:
  UnknownColumns(const Campus& campus, const Columns& columns);

  // Why the file must stop, or "". A later row may take that back, so a file needs a second look.
  std::string check(Cells row);

 private:
  struct Suspect {
    std::size_t column = 0;
    std::string title;
    bool may_hold_letters_for_units = false;
    std::set<std::string> tag_values;  // Of a tag that is named as the column is, folded().
    std::set<Int128> whole_numbers;
    bool holds_measurements = false;
    std::string harmless_cell;  // The latest.

    bool may_be_status(std::string_view text);
  };

  std::vector<Suspect> suspects_;
};

}  // namespace grove::send
