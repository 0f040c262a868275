#pragma once

#include <optional>
#include <string>
#include <vector>

#include "clients/send/sensor_names.h"
#include "io/tabular/csv_reader.h"

namespace grove::send {

// What the columns of a file of readings mean.
struct Columns {
  struct OfSensor {
    std::size_t column;
    SensorId sensor;
  };

  std::size_t moment = 0;
  bool timed = false;
  std::optional<std::size_t> time_of_day;  // Where `moment` holds only the date.

  // Either a row holds one reading, in these two columns,
  std::size_t sensor = 0;
  std::size_t value = 0;
  // or it holds a round, with a column for each of these sensors.
  std::vector<OfSensor> wide;
  std::vector<std::string> ignored;

  std::vector<std::string> titles;
  bool header_is_data = false;  // The file is round,sensor,value and has no header.
};

// Nothing if the row is no header. `time_column` names the column of times, or is empty.
std::optional<Columns> find_columns(Cells row, SensorNames& sensors, const std::string& time_column);

// What find_columns looks for, in words.
std::string wanted_columns(const std::string& time_column);

}  // namespace grove::send
