#include "results/visible_series.h"

#include "results/series_index.h"

namespace grove {

VisibleSeries::VisibleSeries(const Timeline& timeline, const TagChoice* limit)
    : is_limited(limit != nullptr) {
  if (limit == nullptr) return;
  const auto part = timeline.index->visible_part(*timeline.campus, *limit);
  if (part->intruder) throw SplitSeries();
  series = part->series;
  for (const SensorId id : part->former_intruders) first = std::max(first, timeline.last_end_of(id));
}

void VisibleSeries::require(Round round) const {
  if (round >= first) return;
  throw UserError("before round " + std::to_string(first) +
                  " a series added up this token's sensors with others, so start there");
}

void keep_to_limit(View& view, const TagChoice* limit) {
  if (limit == nullptr) return;
  const VisibleSeries visible(*view.timeline, limit);
  auto ids = std::make_shared<std::vector<SeriesId>>();
  for (SeriesId id = 0; id < visible.series.size(); ++id) {
    if (visible.has(id)) ids->push_back(id);
  }
  view.visible = std::move(ids);
}

}  // namespace grove
