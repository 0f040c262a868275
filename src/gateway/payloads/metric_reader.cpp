#include "gateway/payloads/metric_reader.h"

#include "gateway/payloads/text.h"

namespace grove::gateway {

MetricReader::MetricReader(const Metric& metric)
    : name_(metric.name),
      unit_spelling_(metric.unit),
      unit_(find_unit(metric.unit)),
      is_switch_(metric.min.units == 0 && metric.max == Decimal{1, 0}),
      takes_truth_(is_switch_ || (metric.min.units == 0 && metric.unit.empty())),
      plain_(metric),
      converting_(metric) {}

bool MetricReader::needs_no_conversion(const Measurement& measurement) const {
  return measurement.is_as_sent() &&
         (measurement.unit.empty() || (unit_ != nullptr && is_in(recall<find_unit>(measurement.unit))));
}

Measurement MetricReader::simplified(Measurement measurement) const {
  if (needs_no_conversion(measurement)) measurement.unit = {};
  return measurement;
}

ParsedValue MetricReader::parse(const Measurement& measurement) const {
  if (needs_no_conversion(measurement)) {
    const ParsedValue value = plain_.parse(measurement.text);
    if (value.refusal != Verdict::not_a_number) return value;
  }
  const std::scoped_lock lock(mutex_);
  return converting_.parse(measurement);
}

std::string MetricReader::describe_wrong_unit(const Measurement& measurement) const {
  const std::scoped_lock lock(mutex_);
  return converting_.describe_wrong_unit(measurement);
}

}  // namespace grove::gateway
