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

}  // namespace grove::gateway
