#pragma once

#include <tuple>

#include "model/campus/campus.h"
#include "model/readings/measurement_parser.h"

namespace grove::gateway {

// A reading goes to the seat of its round, whose scale an edit may since have changed.
inline ParsedValue rescaled(std::uint64_t steps, const Metric& from, const Metric& to) {
  if (&from == &to) return {steps};
  if (from.name != to.name) return {.refusal = Verdict::wrong_unit};
  const auto scale_of = [](const Metric& metric) {
    return std::tie(metric.unit, metric.min, metric.resolution);
  };
  if (scale_of(from) == scale_of(to) && steps <= to.steps) return {steps};
  const std::string text = to_string(value_of(from, steps));
  // Looking units up would stall a gateway that retells a long backlog of held values.
  return from.unit == to.unit ? ValueParser(to).parse(text) : MeasurementParser(to).parse({text, from.unit});
}

// Whether a number that a device sends stands for the same value under both ids.
inline bool mean_alike(const Campus& campus, SensorId one, SensorId other) {
  const auto meaning_of = [&](SensorId id) {
    Calibration meaning = campus.sensors[id].calibration ? *campus.sensors[id].calibration : Calibration();
    if (meaning.unit.empty()) meaning.unit = campus.metric_of(id).unit;
    return meaning;
  };
  return meaning_of(one) == meaning_of(other);
}

}  // namespace grove::gateway
