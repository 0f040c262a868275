#pragma once

#include <optional>
#include <string>
#include <vector>

#include "clients/send/columns.h"

namespace grove::send {

// Finds a column that is left out, and yet holds part of a row's time: its time of day, its AM or PM, or
// the time of some of its values.
class LeftOutTimes {
 public:
  // Keeps the references. If the user has named the columns of the time, a date is meant to stand alone.
  LeftOutTimes(const Campus& campus, const Columns& columns, bool user_names_time);

  // Starts the rows again, knowing whether any has a time of day.
  void rewind() { latest_.clear(); }
  bool has_suspects() const { return !suspects_.empty(); }
  // Why the file must stop, or "". With `sensor` empty, the row has all sensors of the header.
  std::string check(Cells row, std::optional<SensorId> sensor, const TimeParser::Time& time, bool is_stream);

 private:
  struct Row {
    Micros unix_time = 0;
    std::vector<std::size_t> hashes;  // By suspect.
  };

  std::optional<std::size_t> find_other_time(Cells row, const TimeParser::Time& time) const;
  std::optional<std::size_t> find_time_of_day(Cells row, const TimeParser::Time& time) const;
  std::optional<std::size_t> find_change_within_day(Cells row, std::size_t sensor, Micros unix_time);

  const Campus& campus_;
  const Columns& columns_;
  std::vector<std::size_t> suspects_;
  bool checks_dates_;        // Until a row has shown that the times are not mere dates.
  std::vector<Row> latest_;  // By sensor.
};

}  // namespace grove::send
