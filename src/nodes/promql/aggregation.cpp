#include "nodes/promql/aggregation.h"

#include <fmt/format.h>

#include <numeric>

#include "model/campus/json_value.h"
#include "nodes/promql/arithmetic.h"
#include "nodes/promql/literals.h"
#include "nodes/promql/series_list.h"

namespace grove::promql {
namespace {

// What one group has taken at one step.
struct Running {
  double count = 0;
  double value = 0;
  double mean = 0;  // Only for a variance.
};

template <Aggregator Kind>
void take_values(std::span<const double> values, std::span<Running> steps) {
  for (std::size_t step = 0; step < values.size(); ++step) {
    const double value = values[step];
    if (!has_value(value)) continue;
    Running& so_far = steps[step];
    if (++so_far.count == 1) {
      so_far.mean = value;
      so_far.value = Kind == Aggregator::stdvar ? 0 : value;
    } else if constexpr (Kind == Aggregator::sum) {
      so_far.value += value;
    } else if constexpr (Kind == Aggregator::avg) {
      so_far.value += change_of_mean(so_far.value, value, so_far.count);
    } else if constexpr (Kind == Aggregator::stdvar) {
      const double distance = value - so_far.mean;
      so_far.mean += distance / so_far.count;
      so_far.value += distance * (value - so_far.mean);
    } else {
      so_far.value = (Kind == Aggregator::min ? lower_of : higher_of)(so_far.value, value);
    }
  }
}

auto* taker_for(Aggregator kind) {
  if (kind == Aggregator::avg) return take_values<Aggregator::avg>;
  if (kind == Aggregator::min) return take_values<Aggregator::min>;
  if (kind == Aggregator::max) return take_values<Aggregator::max>;
  if (kind == Aggregator::stddev || kind == Aggregator::stdvar) return take_values<Aggregator::stdvar>;
  return take_values<Aggregator::sum>;
}

double result_of(Aggregator kind, const Running& all) {
  if (all.count == 0) return no_value;
  if (kind == Aggregator::count) return all.count;
  if (kind == Aggregator::group) return 1;
  if (kind == Aggregator::stdvar) return all.value / all.count;
  if (kind == Aggregator::stddev) return std::sqrt(all.value / all.count);
  return all.value;
}

// For the aggregations that need no series twice.
void add_up(const Expression& aggregation, std::size_t steps, Operand operand, Budget& budget,
            SeriesSink sink) {
  LabelNumbers numbers(budget, steps * sizeof(Running));
  std::vector<std::pair<Labels, std::vector<Running>>> groups;
  const auto take = taker_for(aggregation.aggregator);
  Series result;
  operand([&](Series& series) {
    budget.spend_on_series(steps);
    aggregation.grouping.choose(series.labels, result.labels);
    const std::size_t number = numbers.number_of(result.labels);
    if (number == groups.size()) groups.emplace_back(result.labels, steps);
    take(series.values, groups[number].second);
  });
  for (auto& [labels, running] : groups) {
    result.labels = std::move(labels);
    result.values.resize(steps);
    std::ranges::transform(running, result.values.begin(),
                           std::bind_front(result_of, aggregation.aggregator));
    sink(result);
  }
}

void count_values(const Expression& aggregation, std::size_t steps, Operand operand, Budget& budget,
                  SeriesSink sink) {
  const std::string& label = aggregation.operands.front().text;
  if (!is_label_name(label)) throw Unanswerable(shown(label) + " cannot be the name of a label");
  // The values' label is kept unless `without` lists it.
  LabelChoice grouping = aggregation.grouping;
  if (!grouping.leaves_out) grouping.names.insert(std::ranges::lower_bound(grouping.names, label), label);
  LabelNumbers numbers(budget, 0);
  SeriesList counts(budget);
  Labels group;
  operand([&](Series& series) {
    for (std::size_t step = 0; step < steps; ++step) {
      if (!has_value(series.values[step])) continue;
      budget.spend_on_series(0);
      std::string text;
      append_plain(text, series.values[step]);
      set_label(series.labels, label, budget.keep(std::move(text)));
      grouping.choose(series.labels, group);
      const std::size_t number = numbers.number_of(group);
      if (number == counts.series.size()) {
        Series first{group, std::vector(steps, no_value)};
        counts.add(first);
      }
      double& count = counts.series[number].values[step];
      count = has_value(count) ? count + 1 : 1;
    }
  });
  counts.pour_into(sink);
}

// Calls visit(labels, members) for each group.
template <class Visit>
void for_each_group(const Expression& aggregation, Operand operand, Budget& budget, Visit visit) {
  SeriesList all(budget, operand);
  LabelNumbers numbers(budget, 0);
  std::vector<std::pair<Labels, std::vector<Series*>>> groups;
  Labels labels;
  for (Series& series : all.series) {
    budget.spend_on_series(0);
    aggregation.grouping.choose(series.labels, labels);
    const std::size_t number = numbers.number_of(labels);
    if (number == groups.size()) groups.emplace_back(labels, 0);
    groups[number].second.push_back(&series);
  }
  for (auto& [own, members] : groups) visit(own, std::span(members));
}

void take_quantiles(const Expression& aggregation, std::span<const double> shares, Operand operand,
                    Budget& budget, SeriesSink sink) {
  std::vector<double> values;
  for_each_group(aggregation, operand, budget, [&](Labels& labels, std::span<Series*> members) {
    Series result{std::move(labels), std::vector(shares.size(), no_value)};
    for (std::size_t step = 0; step < shares.size(); ++step) {
      budget.spend(members.size() * 4);
      values.clear();
      for (const Series* member : members) {
        if (has_value(member->values[step])) values.push_back(member->values[step]);
      }
      if (!values.empty()) result.values[step] = quantile_of(shares[step], values);
    }
    sink(result);
  });
}

// The best values of one step. Which of several equal ones stay depends on how the heap moves them, and
// counts are often equal. So this is the textbook's heap, which Prometheus has, and not the standard
// library's.
class Podium {
 public:
  struct Entry {
    double value;
    std::size_t member;
  };

  explicit Podium(bool wants_highest) : wants_highest_(wants_highest) {}

  void offer(Entry entry, std::size_t places) {
    if (entries.size() == places) {
      if (!is_worse(entries.front(), entry)) return;
      drop_worst();
    }
    entries.push_back(entry);
    for (std::size_t child = entries.size() - 1; child > 0; child = (child - 1) / 2) {
      if (!swap_if_worse(child, (child - 1) / 2)) break;
    }
  }

  std::vector<Entry> entries;

 private:
  bool is_worse(const Entry& one, const Entry& other) const {
    return std::isnan(one.value) || (wants_highest_ ? one.value < other.value : one.value > other.value);
  }
  bool swap_if_worse(std::size_t child, std::size_t parent) {
    if (!is_worse(entries[child], entries[parent])) return false;
    std::swap(entries[child], entries[parent]);
    return true;
  }
  void drop_worst() {
    entries.front() = entries.back();
    entries.pop_back();
    for (std::size_t parent = 0, child = 1; child < entries.size(); parent = child, child = 2 * child + 1) {
      if (child + 1 < entries.size() && is_worse(entries[child + 1], entries[child])) ++child;
      if (!swap_if_worse(child, parent)) break;
    }
  }

  bool wants_highest_;
};

void take_best(const Expression& aggregation, std::span<const double> counts, Operand operand, Budget& budget,
               SeriesSink sink) {
  const bool wants_highest = aggregation.aggregator == Aggregator::topk;
  for (const double count : counts) {
    if (!(count >= -0x1p63 && count < 0x1p63))
      throw Unanswerable(fmt::format("{} cannot choose {} series", aggregation.text, count));
  }
  Podium podium(wants_highest);
  std::vector<Series> chosen;
  for_each_group(aggregation, operand, budget, [&](const Labels&, std::span<Series*> members) {
    for (std::size_t step = 0; step < counts.size(); ++step) {
      budget.spend(members.size() * 4);
      podium.entries.clear();
      for (std::size_t member = 0; member < members.size(); ++member) {
        const double value = std::exchange(members[member]->values[step], no_value);
        if (has_value(value) && counts[step] >= 1)
          podium.offer({value, member}, static_cast<std::size_t>(counts[step]));
      }
      for (const auto [value, member] : podium.entries) members[member]->values[step] = value;
    }
    chosen.clear();
    if (counts.size() == 1) {
      for (const Podium::Entry& entry : podium.entries) chosen.push_back(std::move(*members[entry.member]));
      sort_by_value(chosen, wants_highest);
    } else {
      for (Series* member : members) {
        if (member->has_any()) chosen.push_back(std::move(*member));
      }
    }
    std::ranges::for_each(chosen, sink);
  });
}

}  // namespace

void aggregate(const Expression& aggregation, std::span<const double> parameters, Operand operand,
               Budget& budget, SeriesSink sink) {
  switch (aggregation.aggregator) {
    case Aggregator::quantile:
      return take_quantiles(aggregation, parameters, operand, budget, sink);
    case Aggregator::topk:
    case Aggregator::bottomk:
      return take_best(aggregation, parameters, operand, budget, sink);
    case Aggregator::count_values:
      return count_values(aggregation, parameters.size(), operand, budget, sink);
    default:
      return add_up(aggregation, parameters.size(), operand, budget, sink);
  }
}

void sort_by_value(std::span<Series> series, bool descends) {
  std::vector<std::tuple<bool, double, std::size_t>> ranks;
  for (const Series& one : series) {
    const double value = descends ? -one.values.front() : one.values.front();
    ranks.emplace_back(std::isnan(value), std::isnan(value) ? 0 : value, ranks.size());
  }
  std::ranges::sort(ranks);
  std::vector<Series> sorted;
  sorted.reserve(ranks.size());
  for (const auto& [is_nan, value, place] : ranks) sorted.push_back(std::move(series[place]));
  std::ranges::move(sorted, series.begin());
}

}  // namespace grove::promql
