#include "results/filter.h"

#include <fmt/format.h>

namespace grove {

bool Filter::admits(const std::string& metric, const Tags& tagged) const {
  return (metrics.empty() || has_in_any_form(metrics, metric)) && grove::admits(tags, tagged);
}

void Filter::check_metrics(const Campus& campus, const VisibleSeries& visible) const {
  if (metrics.empty()) return;
  std::set<std::string> known;
  if (!visible.is_limited) {
    for (const Metric& metric : campus.metrics) known.insert(metric.name);
  }
  for (SeriesId id = 0; id < visible.series.size(); ++id) {
    if (visible.has(id)) known.insert(campus.metrics[campus.series[id].metric].name);
  }
  for (const std::string& name : metrics) {
    if (has_in_any_form(known, name)) continue;
    throw UserError(fmt::format("there is no metric '{}'; the campus has {}", name, fmt::join(known, ", ")));
  }
}

}  // namespace grove
