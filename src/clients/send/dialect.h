#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/tabular/time_parser.h"

namespace grove::send {

// What the user says about a file that the file cannot say itself. Empty text says nothing.
struct Dialect {
  // As the name of a unit or status column, this says that the file has none.
  static constexpr std::string_view no_column = "none";

  std::optional<char> decimal_mark;
  std::optional<DateOrder> date_order;
  std::string time_zone;
  bool row_names = false;
  // Whether rows from before an edit go by the calibration and the error codes of their own time.
  std::optional<bool> takes_former_settings;
  std::optional<Micros> hold;  // Of every sensor, in place of the campus's.
  bool suits_holds = false;    // The campus's are right for the file, however seldom it has values.

  std::vector<std::string> time_columns;  // Their cells, joined, are the time.
  std::string sensor_column;
  std::string value_column;
  std::string unit_column;
  std::string status_column;

  std::string sensor;  // The file's only one.
  std::string unit;    // In place of what titles say.
  std::vector<std::string> good_statuses;
  std::vector<std::string> conditions;  // COLUMN=TEXT. Rows that differ are left out.
  std::vector<std::string> ignored_columns;

  TimeParser time_parser() const {
    TimeParser parser(time_zone.empty() ? "UTC" : time_zone, date_order);
    if (date_order) parser.state_order(*date_order);
    return parser;
  }
};

}  // namespace grove::send
