#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "model/campus/campus.h"

// The names under which Prometheus's query API knows a campus's metrics and tags. Characters that Prometheus
// forbids become _. Of names that then clash, one that needed no change stays, and the others get _2, _3 and
// so on.
namespace grove {

// What a sample says of the readings in its round.
enum class Figure : std::uint8_t { mean, count, sum, stddev, min, max, band };

bool has_figure(const Metric& metric, Figure figure);

struct SampleName {
  MetricId metric = 0;  // The first definition with that metric's name.
  Figure figure = Figure::mean;
};

using SampleNames = std::map<std::string, SampleName, std::less<>>;
SampleNames sample_names(const Campus& campus);

struct LabelNames {
  explicit LabelNames(std::span<const std::string> tags);

  std::vector<std::string> of_tags;
  // The edges of a band.
  std::string from;
  std::string below;
  // Values in two units must not share a series, so those from before an edit of the unit have this label.
  std::string former_unit;
};

}  // namespace grove
