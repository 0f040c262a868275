#pragma once

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/codec.h"
#include "base/history_id.h"

namespace grove::format_9 {

// The first moments of a history, in which sources can start again before any round becomes final or
// complete. Its end gives up no gateway: the SeatBook waits for those with no timer.
class RollCall {
 public:
  static constexpr Micros duration = 30 * second;

  RollCall() = default;
  // The first history of a log needs none.
  explicit RollCall(HistoryId history) : history_(history) {}

  void begin(HistoryId history, Micros unix_time) {
    history_ = history;
    is_open_ = true;
    began_unix_ = unix_time;
  }
  // A deployment without gateways has nothing to wait for.
  void hold_rounds(Round present) { held_present_ = std::min(held_present_, present); }
  void await_edit(Round present) {
    hold_rounds(present);
    awaits_edit_ = true;
  }
  // Relays let a new segment's gateway in only now.
  void stop_awaiting_edit(Micros unix_time) {
    if (std::exchange(awaits_edit_, false)) begin(history_, unix_time);
  }

  // Whether advance() would end it. The next leader's clock may be far behind.
  bool is_due(Micros unix_time) const {
    return is_open_ && !awaits_edit_ && std::abs(unix_time - began_unix_) >= duration;
  }
  void advance(Micros unix_time) {
    if (is_due(unix_time)) *this = RollCall(history_);
  }

  HistoryId history() const { return history_; }
  bool is_open() const { return is_open_; }
  // A gateway has sensors, or may have relays, that were added after the backup, and needs `grove apply`.
  bool awaits_edit() const { return awaits_edit_; }
  bool holds_rounds() const { return held_present_ != no_round; }
  // Where new sensors start meanwhile, or no_round.
  Round held_present() const { return held_present_; }

 private:
  HistoryId history_ = 0;
  bool is_open_ = false;
  bool awaits_edit_ = false;
  Micros began_unix_ = 0;
  Round held_present_ = no_round;

 public:
  GROVE_FIELDS(history_, is_open_, awaits_edit_, began_unix_, held_present_)
};

}  // namespace grove::format_9
