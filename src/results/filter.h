#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/hours/hours.h"
#include "results/visible_series.h"

namespace grove {

// Which series a reader wants, and how they are added together.
struct Filter {
  std::set<std::string> metrics;  // Empty: all.
  TagChoice tags;
  std::optional<std::vector<std::string>> group_by;  // The tags to keep. Unset: each series by itself.
  std::optional<Hours> hours;                        // Unset: all.
  absl::TimeZone zone;                               // Of the hours, for a series without its own.
  std::shared_ptr<const TagChoice> limit;  // Of the reader's token. To it, other series do not exist.
  std::set<std::string> sensors;           // Empty: all.

  bool admits(const std::string& metric, const Tags& tagged) const;
  // Throws UserError for a metric that the campus never had.
  void check_metrics(const Campus& campus, const VisibleSeries& visible) const;
};

}  // namespace grove
