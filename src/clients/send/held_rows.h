#pragma once

#include <vector>

#include "clients/send/batch.h"
#include "clients/send/repeated_hours.h"

namespace grove::send {

// A stream's rows from the first in a repeated hour on. Only later rows tell which showing that one is of, so
// they wait here until the hour has passed, and are then placed as in a file.
class HeldRows {
 public:
  static constexpr std::size_t max_entries = 8'000'000;

  // `before` has had all earlier rows.
  explicit HeldRows(RepeatedHours before) : before_(std::move(before)) {}

  // Its entries are those that batch() gets from now until the next row.
  void add_row(std::size_t sensor, const TimeParser::Time& time, std::uint64_t line);
  Batch& batch() { return batch_; }
  bool is_full() const { return batch_.entries.size() > max_entries || rows_.size() > max_entries; }
  // Whether the last row is well past the hour.
  bool is_over() const;
  // Moves the entries to the end of `to`. Throws UserError, and moves none, if the rows are in no order.
  void release(Batch& to);

 private:
  struct Row {
    TimeParser::Time time;
    std::size_t sensor = 0;
    std::size_t first_entry = 0;
    std::uint64_t line = 0;
  };

  RepeatedHours before_;
  std::vector<Row> rows_;
  Batch batch_;
  Micros hour_reached_ = 0;  // The latest that a row in the hour may mean.
};

}  // namespace grove::send
