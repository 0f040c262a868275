#include "store/ranking.h"

#include "model/campus/exact_sums.h"

namespace grove::store {
namespace {

Statistics statistics_of(const Campus& campus, std::span<const UnitConverter> converters,
                         std::span<const SeriesId> series, std::span<const Sums> sums) {
  if (series.size() == 1 && sums[0].sum_squares_carry == 0)
    return converters[campus.series[series[0]].metric].statistics(
        {sums[0].count, sums[0].sum, sums[0].sum_squares});
  ExactSums total;
  for (std::size_t i = 0; i < series.size(); ++i) {
    total += {campus.metrics[campus.series[series[i]].metric], sums[i].count, sums[i].sum,
              (BigInteger(sums[i].sum_squares_carry) << 128) + sums[i].sum_squares};
  }
  return total.statistics();
}

}  // namespace

std::vector<Ranked> read_top(const Snapshot& snapshot, const Campus& campus,
                             std::span<const std::span<const SeriesId>> groups,
                             std::span<const RoundRange> windows, RankOrder order, std::size_t count,
                             Step step) {
  std::vector<SeriesId> series;
  for (const auto group : groups) series.insert(series.end(), group.begin(), group.end());
  const Cells totals = read_total(snapshot, Columns::each_of(series), windows, step);

  const std::vector<UnitConverter> converters(campus.metrics.begin(), campus.metrics.end());
  std::vector<Ranked> ranked;
  std::span<const Sums> sums = totals.sums;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    step();
    const Statistics statistics = statistics_of(campus, converters, groups[group], sums);
    sums = sums.subspan(groups[group].size());
    if (const auto value = order.by == RankOrder::By::mean ? statistics.mean : statistics.variance)
      ranked.push_back({group, *value});
  }
  const auto end = ranked.begin() + std::min(count, ranked.size());
  std::ranges::partial_sort(ranked, end, {}, [&](const Ranked& one) {
    return std::pair(order.lowest_first ? one.value : -one.value, one.group);
  });
  return {ranked.begin(), end};
}

}  // namespace grove::store
