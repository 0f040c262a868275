#pragma once

#include <map>
#include <span>

#include "clients/send/dispatcher.h"
#include "clients/send/timeline.h"
#include "model/readings/held_value.h"

namespace grove::send {

// The values of sensors with `hold_s`. They join a round only as it closes, since a newer one may still come.
class Holds {
 public:
  Holds(const Campus& campus, Dispatcher& dispatcher, Report& report)
      : campus_(campus), dispatcher_(dispatcher), report_(report) {}

  // Takes an entry of the open round, `offset` after its start. False if a value is left out: this one, or
  // an older one of the round.
  bool add(const Entry& entry, Micros offset, Micros period);
  // For a row with a wrong time: the value before it is no longer true. It ends after the entries so far.
  void end(SensorId sensor, Micros offset) { values_[sensor].end({dispatcher_.open_round(), offset}); }
  // The first round that a value still stands for, or no_round.
  Round next_round() const { return next_round_; }
  // Adds them to the open round: all, or while it stays open only those that wait for a verdict.
  void fill(bool with_repeats = true);
  // No round follows the open one.
  void finish();

 private:
  void report_lost(SensorId sensor, const HeldValue::Report& lost);

  const Campus& campus_;
  Dispatcher& dispatcher_;
  Report& report_;
  std::map<SensorId, HeldValue> values_;
  Round next_round_ = no_round;
};

// Before a sort, which takes the rows with wrong times away from those whose holds they end.
void mark_ends_of_holds(std::span<Entry> entries, const Campus& campus, Span right_times);

}  // namespace grove::send
