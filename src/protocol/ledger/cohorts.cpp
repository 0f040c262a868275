#include "protocol/ledger/cohorts.h"

#include <utility>

namespace grove {

void Cohorts::cut_changed_pages(const Rules& rules) {
  const std::uint64_t last_cut_in = std::exchange(cut_in_, rules.frontiers.page_changes());
  if (last_cut_in == cut_in_) return;
  const std::vector<Entry> before = std::exchange(entries_, {});
  entries_.reserve(before.size());
  auto next = before.begin();
  const std::vector<std::uint64_t>& versions = rules.frontiers.page_versions();
  for (SensorId page = 0; page < versions.size(); ++page) {
    const SensorRange sensors = rules.frontiers.sensors_in_page(page);
    const bool has_changed = versions[page] > last_cut_in;
    for (; next != before.end() && next->cohort.sensors.first < sensors.end; ++next) {
      if (!has_changed) entries_.push_back(*next);
      if (has_changed && next->source != no_source) completeness_.remove(next->source);
    }
    if (has_changed) cut(sensors, rules);
  }
  lacks_sources_ = true;
}

void Cohorts::cut(SensorRange sensors, const Rules& rules) {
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
    entries_.push_back({{{first, id},
                         rules.frontiers.place_of(first),
                         rules.leases.holder_of(first),
                         sensor.segment,
                         sensor.retired()}});
  }
}

void Cohorts::update_standings(const Rules& rules) {
  cut_changed_pages(rules);
  const std::array changes{cut_in_, rules.frontiers.round_changes(), rules.leases.change_count()};
  if (std::exchange(updated_in_, changes) == changes) return;
  published_below_ = 0;
  for (Entry& entry : entries_) {
    const std::uint64_t holder_version = rules.leases.version_of(entry.cohort.holder);
    const Round track_rounds = rules.frontiers.round_count(entry.cohort.place);
    if (holder_version != entry.holder_version || track_rounds != entry.track_rounds) {
      entry.holder_version = holder_version;
      entry.track_rounds = track_rounds;
      const Round closed_before = std::exchange(entry.standing, rules.standing_of(entry.cohort)).closed_below;
      if (entry.source != no_source && entry.standing.closed_below != closed_before)
        completeness_.set_seal(entry.source, entry.standing.closed_below);
    }
    published_below_ = std::max(published_below_, entry.standing.published_below);
  }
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
  update_standings(rules);
  return published_below_;
}

const std::vector<Round>& Cohorts::closed_by_series(const Rules& rules) {
  update_standings(rules);
  completeness_.set_series_count(rules.campus.series.size());
  if (std::exchange(lacks_sources_, false)) {
    for (Entry& entry : entries_) {
      if (entry.source == no_source) make_source(entry, rules);
    }
  }
  return completeness_.complete_below();
}

}  // namespace grove
