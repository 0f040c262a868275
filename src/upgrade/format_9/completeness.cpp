#include "upgrade/format_9/completeness.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace grove::format_9 {

void Completeness::set_series_count(std::size_t count) {
  GROVE_ASSERT(count >= feeders_.size());
  feeders_.resize(count);
  complete_below_.resize(count, no_round);
  is_stale_.resize(count);
}

Completeness::SourceId Completeness::add(std::vector<Stake> stakes) {
  if (unused_.empty()) {
    unused_.push_back(static_cast<SourceId>(sources_.size()));
    sources_.emplace_back();
  }
  const SourceId id = unused_.back();
  unused_.pop_back();
  std::ranges::sort(stakes);
  sources_[id] = {0, {stakes.begin(), std::ranges::unique(stakes, {}, &Stake::series).begin()}};
  for (const auto& [series, first] : sources_[id].stakes) feeders_.at(series).push_back({id, first});
  mark_stale(sources_[id]);
  return id;
}

void Completeness::remove(SourceId source) {
  mark_stale(sources_[source]);
  for (const Stake& stake : std::exchange(sources_[source].stakes, {}))
    std::erase_if(feeders_[stake.series], [&](const Feeder& feeder) { return feeder.source == source; });
  unused_.push_back(source);
}

void Completeness::set_seal(SourceId source, Round seal) {
  if (std::exchange(sources_[source].seal, seal) != seal) mark_stale(sources_[source]);
}

void Completeness::mark_stale(const Source& source) {
  for (const Stake& stake : source.stakes) {
    if (!is_stale_[stake.series]) stale_.push_back(stake.series);
    is_stale_[stake.series] = true;
  }
}

const std::vector<Round>& Completeness::complete_below() {
  for (const SeriesId series : stale_) {
    Round least = no_round;
    for (const auto& [source, first] : feeders_[series])
      least = std::min(least, std::max(sources_[source].seal, first));
    complete_below_[series] = least;
    is_stale_[series] = false;
  }
  stale_.clear();
  return complete_below_;
}

}  // namespace grove::format_9
