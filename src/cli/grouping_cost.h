#pragma once

#include <string>
#include <vector>

#include "model/campus/campus.h"

namespace grove::cli {

// What a campus gives up by adding sensors together in series, and what it would cost to keep each apart.
struct GroupingCost {
  // With every sensor in every round.
  struct Size {
    std::size_t series = 0;
    double disk_bytes_per_day = 0;
    double mbps = 0;  // Into the collector, for fixed-width records.
  };

  explicit GroupingCost(const Campus& campus);

  // Whole sentences. There are none if each sensor has a series of its own.
  std::vector<std::string> sentences() const;

  std::size_t sharing_sensors = 0;
  std::size_t shared_series = 0;
  std::vector<std::string> metrics;     // Of those series.
  std::vector<std::string> mixed_tags;  // Those that differ within a series.
  Size now;
  Size per_sensor;
};

}  // namespace grove::cli
