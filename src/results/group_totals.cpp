#include "results/group_totals.h"

#include <map>

#include "model/campus/value_parser.h"

namespace grove {
namespace {

ExactSums exact_sums(const Metric& metric, const Sums& sums) {
  return {metric, sums.count, sums.sum, (BigInteger(sums.sum_squares_carry) << 128) + sums.sum_squares};
}

// The sign of one - other.
int compare(Decimal one, Decimal other) {
  return (BigInteger(one.units) * power_of_ten(other.scale))
      .compare(BigInteger(other.units) * power_of_ten(one.scale));
}

void merge(RowExtremes& extremes, const RowExtremes& more) {
  if (std::pair(compare(more.min, extremes.min), more.min_sensor) < std::pair(0, extremes.min_sensor))
    std::tie(extremes.min, extremes.min_sensor) = std::tie(more.min, more.min_sensor);
  if (std::pair(compare(extremes.max, more.max), more.max_sensor) < std::pair(0, extremes.max_sensor))
    std::tie(extremes.max, extremes.max_sensor) = std::tie(more.max, more.max_sensor);
}

void add_series(const Item& item, SeriesId series, const Metric& metric, Totals& totals) {
  totals.Sums::operator+=(item.totals[series]);
  if (metric.has_extremes) totals.extremes.merge(item.extremes[series]);
}

GroupTotals of_one_definition(const Campus& campus, MetricId id, const Totals& totals) {
  const Metric& metric = campus.metrics[id];
  GroupTotals group;
  group.metric = id;
  group.sums = totals;
  group.has_extremes = metric.has_extremes;
  if (totals.sum_squares_carry != 0) group.wide = exact_sums(metric, totals);
  if (const Extremes& steps = totals.extremes; !steps.empty())
    group.extremes = {value_of(metric, steps.min), value_of(metric, steps.max), steps.min_sensor,
                      steps.max_sensor};
  return group;
}

void add_definition(const Campus& campus, const GroupTotals& more, GroupTotals& group) {
  if (!group.wide) group.wide = exact_sums(campus.metrics[group.metric], group.sums);
  *group.wide += exact_sums(campus.metrics[more.metric], more.sums);
  group.sums.count += more.sums.count;
  group.has_extremes |= more.has_extremes;
  if (!more.extremes) group.extremes.reset();
  if (group.extremes && more.extremes) merge(*group.extremes, *more.extremes);
}

GroupTotals of_several_definitions(Selection& selection, const Selection::Group& group, const Item& item) {
  const Campus& campus = *selection.timeline().campus;
  std::map<MetricId, Totals> parts;
  for (const SeriesId series : group.series) {
    const MetricId metric = campus.series[series].metric;
    if (item.totals[series].count != 0) add_series(item, series, campus.metrics[metric], parts[metric]);
  }
  // A final row never changes, so an empty one must not take the decimals of a later edit.
  if (parts.empty())
    return of_one_definition(campus, selection.definition_in(group, item.rounds.end - 1), {});
  GroupTotals totals = of_one_definition(campus, parts.begin()->first, parts.begin()->second);
  for (auto part = std::next(parts.begin()); part != parts.end(); ++part)
    add_definition(campus, of_one_definition(campus, part->first, part->second), totals);
  return totals;
}

}  // namespace

GroupTotals add_up_group(Selection& selection, const Selection::Group& group, const Item& item) {
  if (group.is_redefined) return of_several_definitions(selection, group, item);
  const Campus& campus = *selection.timeline().campus;
  Totals totals;
  for (const SeriesId series : group.series) add_series(item, series, campus.metrics[group.metric], totals);
  return of_one_definition(campus, group.metric, totals);
}

}  // namespace grove
