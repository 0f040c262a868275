#pragma once

#include <mutex>
#include <string>

#include "model/readings/measurement_parser.h"

namespace grove::gateway {

// A MeasurementParser that the inputs' threads share. Only a conversion takes its lock.
class MetricReader {
 public:
  explicit MetricReader(const Metric& metric);

  ParsedValue parse(const Measurement& measurement) const;
  // Without a unit that changes nothing for a plain number.
  Measurement simplified(Measurement measurement) const;
  std::string describe_wrong_unit(const Measurement& measurement) const;

  const std::string& name() const { return name_; }
  const Unit* unit() const { return unit_; }
  std::string_view unit_spelling() const { return unit_spelling_; }
  bool is_in(const Unit* unit) const { return unit == unit_; }
  // Whether true and false may stand for 1 and 0. For a temperature they would be a misreading.
  bool takes_truth() const { return takes_truth_; }
  // Whether it runs from 0 to 1.
  bool is_switch() const { return is_switch_; }

 private:
  bool needs_no_conversion(const Measurement& measurement) const;

  const std::string name_;
  const std::string unit_spelling_;
  const Unit* const unit_;
  const bool is_switch_;
  const bool takes_truth_;
  const ValueParser plain_;
  mutable std::mutex mutex_;
  mutable MeasurementParser converting_;
};

}  // namespace grove::gateway
