#pragma once

#include <optional>
#include <string_view>

#include "io/tabular/time_parser.h"

namespace grove::send {

struct DateFormat {
  DateOrder order = DateOrder::day_first;
  char mark = '/';  // Dates with another were written anew by a spreadsheet, which kept the title.
};

// As in "Date (MM.DD.YYYY)", "TT.MM.JJ" and "%d/%m/%Y". Throws UserError for an order that Grove cannot read.
std::optional<DateFormat> date_format_in(std::string_view text);

// The same, unless the line only gives the format of a date of its own.
std::optional<DateFormat> date_format_above_header(std::string_view line);

}  // namespace grove::send
