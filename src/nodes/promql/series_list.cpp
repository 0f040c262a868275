#include "nodes/promql/series_list.h"

namespace grove::promql {

std::size_t LabelNumbers::number_of(const Labels& labels) {
  if (!numbers_.empty() && labels == last_) return last_number_;
  const auto [entry, is_new] = numbers_.try_emplace(labels, numbers_.size());
  if (is_new) hold_.add(labels, bytes_each_);
  last_ = labels;
  return last_number_ = entry->second;
}

std::optional<std::size_t> LabelNumbers::find(const Labels& labels) const {
  const auto found = numbers_.find(labels);
  return found == numbers_.end() ? std::nullopt : std::optional(found->second);
}

SeriesList::SeriesList(Budget& budget, Operand operand) : SeriesList(budget) {
  operand([&](Series& one) { add(one); });
}

void SeriesList::add(Series& one) {
  hold_.add(one.labels, one.values.capacity() * sizeof(double));
  series.push_back(std::move(one));
}

void SeriesList::pour_into(SeriesSink sink) {
  for (Series& one : series) {
    if (one.has_any()) sink(one);
  }
}

void SeriesMerger::add(Series& one) {
  if (!one.has_any()) return;
  const std::size_t number = numbers_.number_of(one.labels);
  if (number == list_.series.size()) return list_.add(one);
  std::vector<double>& values = list_.series[number].values;
  for (std::size_t step = 0; step < values.size(); ++step) {
    if (!has_value(one.values[step])) continue;
    if (clash_ == Clash::at_any_steps || has_value(values[step]))
      throw Unanswerable("the result would have several series with the labels " + to_text(one.labels));
    values[step] = one.values[step];
  }
}

}  // namespace grove::promql
