#include "protocol/ledger/cohorts.h"

#include <algorithm>
#include <utility>

namespace grove {

bool Cohorts::move_as_one(const CoverRef& cover) const {
  const CoverRef& known = cohorts_[cohort_of_[cover->sensors.ranges().front().first]].cover;
  return known && same_cover(known, cover);
}

Cohorts::Spread Cohorts::spread() const {
  Spread spread;
  for (const Cohort& cohort : cohorts_) {
    if (cohort.expected_members > 0) spread.lowest_expected = std::min(spread.lowest_expected, cohort.round);
    if (cohort.members > 0) spread.highest = std::max(spread.highest, cohort.round);
  }
  return spread;
}

Round Cohorts::reached_by(std::size_t sensor_count) const {
  std::vector<std::pair<Round, std::uint32_t>> sizes;
  for (const Cohort& cohort : cohorts_) sizes.emplace_back(cohort.round, cohort.members);
  std::ranges::sort(sizes, std::greater());
  std::size_t so_far = 0;
  for (const auto& [round, members] : sizes) {
    so_far += members;
    if (so_far >= sensor_count) return round;
  }
  return 0;
}

void Cohorts::add(Round round, bool expected) {
  cohort_of_.push_back(join(round, expected));
  expected_.push_back(expected ? 1 : 0);
}

void Cohorts::move(const CoverRef& cover, Round round) {
  const SensorSet& sensors = cover->sensors;
  const Cohort moved{round, sensors.size(), sensors.size(), cover};
  if (move_as_one(cover)) {
    cohorts_[cohort_of_[sensors.ranges().front().first]] = moved;
    return;
  }
  const CohortId id = open(moved);
  for (const SensorRange& range : sensors.ranges()) {
    for (SensorId first = range.first, end = 0; first < range.end; first = end) {
      end = end_of_run(first, range.end);
      leave(cohort_of_[first], end - first, end - first);
    }
    std::fill(cohort_of_.begin() + range.first, cohort_of_.begin() + range.end, id);
  }
}

void Cohorts::move(SensorId sensor, Round round) {
  leave(std::exchange(cohort_of_[sensor], join(round, expected(sensor))), 1, expected_[sensor]);
}

void Cohorts::set_expected(SensorId sensor, bool expected) {
  touch(sensor);
  std::uint32_t& expected_members = cohorts_[cohort_of_[sensor]].expected_members;
  expected_members -= std::exchange(expected_[sensor], expected ? 1 : 0);
  expected_members += expected_[sensor];
}

SensorId Cohorts::end_of_run(SensorId first, SensorId limit) const {
  const auto is_other = [own = cohort_of_[first]](CohortId id) { return id != own; };
  const auto end = std::find_if(cohort_of_.begin() + first, cohort_of_.begin() + limit, is_other);
  return static_cast<SensorId>(end - cohort_of_.begin());
}

// The lowest ids are used first, so that the table shrinks again after a repair has scattered the sensors.
Cohorts::CohortId Cohorts::open(Cohort cohort) {
  if (unused_.empty()) {
    cohorts_.push_back(std::move(cohort));
    return static_cast<CohortId>(cohorts_.size() - 1);
  }
  const CohortId id = unused_.extract(unused_.begin()).value();
  cohorts_[id] = std::move(cohort);
  return id;
}

// Sensors come one after another, so the last one's cohort is the only one worth trying.
Cohorts::CohortId Cohorts::join(Round round, bool expected) {
  const auto suits = [&](const Cohort& cohort) {
    return cohort.members > 0 && cohort.round == round && !cohort.cover;
  };
  if (last_joined_ >= cohorts_.size() || !suits(cohorts_[last_joined_])) last_joined_ = open({round});
  ++cohorts_[last_joined_].members;
  cohorts_[last_joined_].expected_members += expected ? 1 : 0;
  return last_joined_;
}

void Cohorts::leave(CohortId id, std::uint32_t members, std::uint32_t expected_members) {
  Cohort& cohort = cohorts_[id];
  cohort = {cohort.round, cohort.members - members, cohort.expected_members - expected_members};
  if (cohort.members > 0) return;
  unused_.insert(id);
  while (unused_.erase(static_cast<CohortId>(cohorts_.size() - 1)) > 0) cohorts_.pop_back();
}

}  // namespace grove
