#pragma once

#include <optional>
#include <span>

#include "clients/send/timeline.h"

namespace grove::send {

// Gives rounds to a stream's rows from just before the start of a round. While the times so far leave that in
// doubt, a row of history waits a while for later ones. Then it stays in the round of its time, unless it
// looks like a logger's whose last row has taken that round. Keeps the reference.
class EarlyRows {
 public:
  struct Now {
    Micros steady = 0;
    Micros unix_time = 0;
  };

  explicit EarlyRows(Timeline& timeline) : timeline_(timeline) {}

  // Sets the timeline's leeway for the first of the rows that have come and are not dealt with. False if that
  // row must wait. Times after `horizon` are passed over.
  bool settle(std::span<const Entry> rows, bool has_ended, Moment horizon, Now now);
  // Whether the times so far would give a row that was sent another round.
  bool are_overturned() const;

 private:
  struct Sent {
    Moment time = 0;
    std::int64_t round = 0;
  };

  bool may_wait(Moment time, Now now);
  bool is_pushed_on(Moment time) const;

  Timeline& timeline_;
  std::size_t rows_seen_ = 0;  // Of those that are not dealt with.
  std::optional<Micros> deadline_;
  std::optional<Sent> last_;
  bool has_moved_rows_ = false;
  bool has_left_rows_ = false;
};

}  // namespace grove::send
