#include "clients/send/held_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace grove::send {

void HeldRows::add_row(std::size_t sensor, const TimeParser::Time& time, std::uint64_t line) {
  rows_.push_back({time, sensor, batch_.entries.size(), line});
  if (time.repeats_after != 0) hour_reached_ = std::max(hour_reached_, time.unix_time + time.repeats_after);
}

bool HeldRows::is_over() const {
  const TimeParser::Time& last = rows_.back().time;
  return last.repeats_after == 0 && last.unix_time > hour_reached_ + RepeatedHours::max_disorder;
}

void HeldRows::release(Batch& to) {
  // As many looks as a file gets.
  RepeatedHours hours = before_;
  std::vector<std::optional<Micros>> times(rows_.size());
  for (int look = 0; look < 4; ++look) {
    if (look > 0) {
      const RepeatedHours last_look = std::exchange(hours, before_);
      hours.foresee(last_look);
    }
    for (std::size_t row = 0; row < rows_.size(); ++row)
      times[row] = hours.resolve(rows_[row].sensor, rows_[row].time);
  }
  if (hours.rows_are_shuffled())
    throw UserError(fmt::format("line {}: its time {}", rows_.front().line, RepeatedHours::shuffled_cause));
  bool has_noted = false;
  for (std::size_t row = 0; row < rows_.size(); ++row) {
    const std::size_t end = row + 1 < rows_.size() ? rows_[row + 1].first_entry : batch_.entries.size();
    for (std::size_t index = rows_[row].first_entry; index < std::min(end, batch_.entries.size()); ++index) {
      Entry& entry = batch_.entries[index];
      // A row whose time cannot be right is not among `rows_`.
      if (entry.moment == no_time || (!times[row] && !entry.known())) continue;
      entry.moment = times[row].value_or(no_time);
      if (times[row]) continue;
      entry.refusal = Verdict::bad_time;
      if (std::exchange(has_noted, true)) continue;
      to.notes.push_back(fmt::format("line {} is refused:bad_time: its time {}", rows_[row].line,
                                     RepeatedHours::unclear_cause));
    }
  }
  batch_.first_line_out_of_order = rows_.front().line;  // Or sort() would take them for sorted.
  batch_.sort();
  batch_.timed = true;
  batch_.then = to.then;
  to.append(std::move(batch_));
}

}  // namespace grove::send
