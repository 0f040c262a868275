#include "clients/gateway/payloads/metric_reader.h"

#include "clients/gateway/payloads/text.h"

namespace grove::gateway {

MetricReader::MetricReader(const Metric& metric)
    : name_(metric.name),
      unit_(find_unit(metric.unit)),
      takes_truth_(metric.min.units == 0 && (metric.unit.empty() || metric.max == Decimal{1, 0})),
      plain_(metric),
      converting_(metric) {}

ParsedValue MetricReader::parse(const Measurement& measurement) const {
  const bool is_in_own_unit =
      measurement.unit.empty() || (unit_ != nullptr && is_in(recall<find_unit>(measurement.unit)));
  if (is_in_own_unit && measurement.is_as_sent()) {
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
