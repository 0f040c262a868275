#include "results/group_totals.h"

#include "model/campus/value_parser.h"

namespace grove {
namespace {

ExactSums exact_sums(const Metric& metric, const store::Sums& sums) {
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

GroupTotals of_one_definition(const Campus& campus, MetricId id, const store::Cell& cell) {
  const Metric& metric = campus.metrics[id];
  GroupTotals group;
  group.metric = id;
  group.sums = cell.sums;
  group.has_extremes = metric.has_extremes;
  group.has_bands = !metric.bands.empty();
  if (group.has_bands) {
    group.bands = {metric.bands, {cell.bands.begin(), cell.bands.end()}};
    group.bands.counts.resize(metric.bands.size() + 1);
  }
  if (cell.sums.sum_squares_carry != 0) group.wide = exact_sums(metric, cell.sums);
  if (const Extremes& steps = cell.extremes; !steps.empty())
    group.extremes = {value_of(metric, steps.min), value_of(metric, steps.max), steps.min_sensor,
                      steps.max_sensor};
  return group;
}

void add_definition(const Campus& campus, const GroupTotals& more, GroupTotals& group) {
  if (!group.wide) group.wide = exact_sums(campus.metrics[group.metric], group.sums);
  *group.wide += exact_sums(campus.metrics[more.metric], more.sums);
  group.sums.count += more.sums.count;
  group.has_bands |= more.has_bands;
  group.bands.merge(more.bands);
  group.has_extremes |= more.has_extremes;
  if (!more.extremes) group.extremes.reset();
  if (group.extremes && more.extremes) merge(*group.extremes, *more.extremes);
}

}  // namespace

GroupTotals add_up_group(Selection& selection, const Selection::Group& group, const Item& item,
                         std::size_t column) {
  const Campus& campus = *selection.timeline().campus;
  if (group.definitions.size() == 1) return of_one_definition(campus, group.metric, item.at(column));
  std::optional<GroupTotals> totals;
  for (const MetricId definition : group.definitions) {
    const store::Cell cell = item.at(column++);
    if (cell.sums.count == 0) continue;
    GroupTotals part = of_one_definition(campus, definition, cell);
    totals ? add_definition(campus, part, *totals) : void(totals = std::move(part));
  }
  // A final row never changes, so an empty one must not take the decimals of a later edit.
  return totals ? *totals
                : of_one_definition(campus, selection.definition_in(group, item.rounds.end - 1), {});
}

}  // namespace grove
