#include "results/meter_rows.h"

#include <utility>

#include "results/series_index.h"
#include "results/sparse_reader.h"

namespace grove {

MeterRows::MeterRows(const View& view, const Selection& selection,
                     std::span<const Selection::Group* const> groups, std::span<const RoundRange> windows)
    : view_(whole_view(view)),
      layout_(selection.timeline().index->meters(*selection.timeline().campus)),
      hours_(selection.hours()),
      groups_(groups),
      windows_(windows),
      span_{windows.front().first, windows.back().end} {
  const auto add_edges = [&](const RoundSet& rounds) {
    for (const RoundRange run : rounds.ranges()) edges_.insert({run.first, run.end});
  };
  for (const Selection::Group* group : groups) {
    for (const SeriesId series : group->series) {
      add_edges(group->left_out_of(series));
      if (hours_) off_hours_.try_emplace(hours_->zone_of(series));
    }
  }
  if (!hours_) {
    counted_.add(span_);
    return;
  }
  std::map<std::size_t, RoundSet> on_hours;
  for (const RoundRange window : windows) {
    const std::vector<RoundSet> by_zone = hours_->within(selection.timeline(), window);
    for (const auto& [zone, off] : off_hours_) on_hours[zone].add_all(by_zone[zone]);
  }
  for (const auto& [zone, on] : on_hours) counted_.add_all(on);
  for (auto& [zone, off] : off_hours_) add_edges(off = difference(counted_, on_hours[zone]));
}

void MeterRows::for_each_run(RoundRange rounds, absl::FunctionRef<void(RoundRange)> visit) const {
  const std::span<const RoundRange> all = counted_.ranges();
  for (auto run = std::ranges::upper_bound(all, rounds.first, {}, &RoundRange::end);
       run != all.end() && run->first < rounds.end; ++run) {
    RoundRange rest = intersection(*run, rounds);
    for (auto edge = edges_.upper_bound(rest.first); edge != edges_.end() && *edge < rest.end; ++edge)
      visit({std::exchange(rest.first, *edge), *edge});
    if (!rest.empty()) visit(rest);
  }
}

RoundSet MeterRows::left_out(const Selection::Group& group, SeriesId series) const {
  RoundSet rounds = hours_ ? off_hours_.at(hours_->zone_of(series)) : RoundSet();
  if (group.left_out != nullptr) rounds.add_all(intersection(group.left_out_of(series), RoundSet(span_)));
  return rounds;
}

void MeterRows::ColumnList::add(SeriesId stored, std::size_t column, RoundSet left_out) {
  members_.push_back({stored, static_cast<std::uint32_t>(column)});
  if (!left_out.empty()) left_out_[{stored, members_.back().column}] = std::move(left_out);
}

ChosenColumns MeterRows::ColumnList::finish(std::size_t count) && {
  return {{std::move(members_), count}, std::move(left_out_)};
}

}  // namespace grove
