#pragma once

#include <optional>
#include <span>

#include "clients/send/timeline.h"

namespace grove::send {

// Decides on a stream's rows from just before the start of a round. While their round is in doubt they wait
// for later rows, for a while, and are then refused. Keeps the reference.
class EarlyRows {
 public:
  enum class Step : std::uint8_t { send, wait, refuse };

  explicit EarlyRows(Timeline& timeline) : timeline_(timeline) {}

  // For the first of the rows that have come and are not dealt with. Times after `horizon` are passed over.
  Step decide(std::span<const Entry> rows, bool has_ended, Moment horizon, Micros now);
  // Whether the times so far would give a row that was sent another round.
  bool are_overturned() const;

 private:
  Timeline& timeline_;
  std::size_t rows_seen_ = 0;  // Of those that are not dealt with.
  std::optional<Micros> deadline_;
  bool has_moved_rows_ = false;
  bool has_left_rows_ = false;
};

}  // namespace grove::send
