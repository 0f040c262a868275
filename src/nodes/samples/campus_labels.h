#pragma once

#include "nodes/samples/sample_names.h"
#include "results/tag_column.h"
#include "results/view.h"

namespace grove {

// What the labels of all readers are made from. It holds for one version of the campus.
struct CampusLabels {
  explicit CampusLabels(const View& view);

  std::shared_ptr<const Campus> campus;
  SampleNames sample_names;
  std::vector<std::string> tags;  // All that the campus has ever had, in order.
  LabelNames label_names;
  std::vector<std::shared_ptr<const TagColumn>> columns;  // For each of those.

  // For each definition of a metric.
  struct Definition {
    MetricId first = 0;     // That has its name.
    std::string_view name;  // Of its means.
    std::string_view former_unit;
    std::vector<std::string> edges;  // Of its bands, from -Inf to +Inf. Empty if it has none.
  };
  std::vector<Definition> definitions;

  std::vector<bool> has_one_sensor;  // By series, through all edits.

  // The series that share their rows in the results. Only a counter's rows have several, one for each meter.
  std::vector<std::vector<SeriesId>> rows;
  // Of each series of such rows: the rounds in which it had a sensor.
  std::map<SeriesId, RoundSet> service;
};

}  // namespace grove
