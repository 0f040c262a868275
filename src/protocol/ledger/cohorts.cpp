#include "protocol/ledger/cohorts.h"

#include <utility>

namespace grove {

void Cohorts::cut_changed_pages(const Rules& rules) {
  const std::vector<std::uint64_t>& versions = rules.frontiers.page_versions();
  pages_.resize(versions.size());
  for (SensorId index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (page.version == versions[index]) continue;
    for (const Entry& entry : page.entries) {
      if (entry.source != no_source) completeness_.remove(entry.source);
    }
    page = {versions[index], cut(rules.frontiers.sensors_in_page(index), rules)};
  }
}

std::vector<Cohorts::Entry> Cohorts::cut(SensorRange sensors, const Rules& rules) {
  std::vector<Entry> entries;
  auto alike_end = std::ranges::upper_bound(rules.ends_of_alike_sensors, sensors.first);
  for (SensorId id = sensors.first; id < sensors.end;) {
    const Sensor& sensor = rules.campus.sensors[id];
    const SensorId first = id;
    const SensorId end = rules.leases.end_of_holding(first, rules.frontiers.end_of_alike(first, sensors.end));
    while (id < end && rules.campus.sensors[id].segment == sensor.segment &&
           rules.campus.sensors[id].retired() == sensor.retired()) {
      id = std::min(*alike_end, end);
      if (id == *alike_end) ++alike_end;
    }
    entries.push_back({{{first, id},
                        rules.frontiers.place_of(first),
                        rules.leases.holder_of(first),
                        sensor.segment,
                        sensor.retired()}});
  }
  return entries;
}

void Cohorts::update_standing(Entry& entry, const Rules& rules) {
  const std::uint64_t holder_version = rules.leases.version_of(entry.cohort.holder);
  const Round track_rounds = rules.frontiers.round_count(entry.cohort.place);
  if (holder_version == entry.holder_version && track_rounds == entry.track_rounds) return;
  entry.holder_version = holder_version;
  entry.track_rounds = track_rounds;
  const Round closed_before = std::exchange(entry.standing, rules.standing_of(entry.cohort)).closed_below;
  if (entry.source != no_source && entry.standing.closed_below != closed_before)
    completeness_.set_seal(entry.source, entry.standing.closed_below);
}

void Cohorts::make_source(Entry& entry, const Rules& rules) {
  std::vector<Completeness::Stake> stakes;
  const auto [first, end] = entry.cohort.sensors;
  auto alike_end = std::ranges::upper_bound(rules.ends_of_alike_sensors, first);
  for (SensorId id = first; id < end;) {
    const Sensor& sensor = rules.campus.sensors[id];
    const Completeness::Stake stake{sensor.series, rules.first_round_of(id)};
    if (stakes.empty() || stakes.back() != stake) stakes.push_back(stake);
    // Only the first rounds of sensors that an edit has added can differ within a cohort.
    id = sensor.added_in > 1 ? id + 1 : *alike_end;
    if (id == *alike_end) ++alike_end;
  }
  entry.source = completeness_.add(std::move(stakes));
  completeness_.set_seal(entry.source, entry.standing.closed_below);
}

Round Cohorts::published_below(const Rules& rules) {
  cut_changed_pages(rules);
  Round highest = 0;
  for (Page& page : pages_) {
    for (Entry& entry : page.entries) {
      update_standing(entry, rules);
      highest = std::max(highest, entry.standing.published_below);
    }
  }
  return highest;
}

const std::vector<Round>& Cohorts::closed_by_series(const Rules& rules) {
  cut_changed_pages(rules);
  completeness_.set_series_count(rules.campus.series.size());
  for (Page& page : pages_) {
    for (Entry& entry : page.entries) {
      update_standing(entry, rules);
      if (entry.source == no_source) make_source(entry, rules);
    }
  }
  return completeness_.complete_below();
}

}  // namespace grove
