#pragma once

#include <variant>
#include <vector>

#include "model/campus/campus.h"
#include "model/readings/hold_timeline.h"

namespace grove::gateway {

// The values of one sensor with `hold_s`. They outlast its seats, so each keeps the scale in which it came.
struct HeldSensor {
  struct Value {
    HoldTimeline::Value value;
    MetricId metric = 0;

    GROVE_FIELDS(value, metric)
  };
  // A value that leaves its round to an earlier one, which still waits for it.
  struct Follower : Value {};
  // The first waiting report has had its turn.
  struct Counted {
    bool has_cell = false;

    GROVE_FIELDS(has_cell)
  };
  // A report without a cell has had its verdict.
  struct Answered {
    Round round = 0;

    GROVE_FIELDS(round)
  };
  struct Closed {
    Round below = 0;

    GROVE_FIELDS(below)
  };
  // Its readings before this round were not held.
  struct Begun {
    Round from = 0;

    GROVE_FIELDS(from)
  };
  struct Dropped {
    GROVE_FIELDS()
  };
  // The order is part of the stored format.
  using Event = std::variant<Value, HoldTimeline::End, Counted, Answered, Closed, Begun, Dropped, Follower>;

  // The outcome is only for a value.
  HoldTimeline::Outcome apply(const Event& event);
  // For what the timeline takes for steps.
  MetricId metric_of(std::uint64_t held) const { return metrics.at(held >> steps_bits); }
  static std::uint64_t steps_of(std::uint64_t held) { return held & ((std::uint64_t{1} << steps_bits) - 1); }

  static constexpr int steps_bits = 54;

  HoldTimeline timeline;
  std::vector<MetricId> metrics;
  Round held_from = 0;

  GROVE_FIELDS(timeline, metrics, held_from)

 private:
  HoldTimeline::Outcome add(const Value& given, HoldTimeline::Earlier earlier);
};

}  // namespace grove::gateway
