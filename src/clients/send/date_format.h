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

// Unlike "Firmware: YY.MM.DD", such a line can only mean the dates of the rows.
bool speaks_only_of_dates(std::string_view line);

// Whether this time would be read otherwise without the format, and no doubt be raised.
bool changes_unseen(const DateFormat& format, std::string_view time);

}  // namespace grove::send
