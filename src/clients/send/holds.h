#pragma once

#include <map>
#include <optional>
#include <span>

#include "clients/send/dispatcher.h"
#include "clients/send/timeline.h"
#include "model/readings/held_value.h"

namespace grove::send {

// The values of sensors with `hold_s`. A round's first value takes that round at once, so no result depends
// on when the input pauses. The newest value is repeated in each later round that closes without one of its
// own.
class Holds {
 public:
  Holds(const Campus& campus, Dispatcher& dispatcher, Report& report)
      : campus_(campus), dispatcher_(dispatcher), report_(report) {}

  // Takes an entry of the open round, `offset` after its start. False if it is refused.
  bool add(const Entry& entry, Micros offset, Micros period);
  // For a row with a wrong time: the value before it is no longer true. It ends after the entries so far.
  void end(SensorId sensor, Micros offset);
  // The first round that a value still stands for, or no_round.
  Round next_round() const { return next_round_; }
  // Adds the repeats to the open round, which is about to close.
  void fill();
  // No round follows the open one.
  void finish();

 private:
  struct Held {
    std::optional<HeldValue> value;  // The newest.
    bool awaits_round = false;       // That value has been in no round yet, and has had no verdict.
    std::optional<HeldValue::Moment> ended_at;
  };

  void repeat(SensorId sensor, Held& held);
  void refuse_if_waiting(SensorId sensor, Held& held);

  const Campus& campus_;
  Dispatcher& dispatcher_;
  Report& report_;
  std::map<SensorId, Held> values_;
  Round next_round_ = no_round;
};

// Before a sort, which takes the rows with wrong times away from those whose holds they end.
void mark_ends_of_holds(std::span<Entry> entries, const Campus& campus, Span right_times);

}  // namespace grove::send
