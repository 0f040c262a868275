#pragma once

#include <set>
#include <vector>

#include "model/moments/cover.h"

namespace grove {

// A round for each sensor, held once for all that got there together. While the same cover comes round after
// round, moving its sensors costs the same whatever their number.
class Cohorts {
 public:
  std::size_t size() const { return cohort_of_.size(); }
  Round round_of(SensorId sensor) const { return cohorts_[cohort_of_[sensor]].round; }
  bool expected(SensorId sensor) const { return expected_[sensor] != 0; }
  // Whether these sensors were last moved by this cover, and nothing has touched any of them since.
  bool move_as_one(const CoverRef& cover) const;
  struct Spread {
    Round lowest_expected = no_round;
    Round highest = 0;
  };
  Spread spread() const;
  // The highest round that at least this many sensors have reached.
  Round reached_by(std::size_t sensor_count) const;

  // Calls visit(first sensor, round) for each run of the set's sensors that share a cohort.
  template <class Visit>
  void for_each_run(const SensorSet& sensors, Visit visit) const {
    for (const SensorRange& range : sensors.ranges()) {
      for (SensorId first = range.first; first < range.end; first = end_of_run(first, range.end))
        visit(first, round_of(first));
    }
  }

  void add(Round round, bool expected);
  // All the cover's sensors are expected, since they are leased.
  void move(const CoverRef& cover, Round round);
  void move(SensorId sensor, Round round);
  void set_expected(SensorId sensor, bool expected);
  // The sensor has changed, so its cover must be looked at anew.
  void touch(SensorId sensor) { cohorts_[cohort_of_[sensor]].cover = nullptr; }

 private:
  using CohortId = std::uint32_t;
  struct Cohort {
    Round round = 0;
    std::uint32_t members = 0;
    std::uint32_t expected_members = 0;
    CoverRef cover;  // Null unless it names exactly the members.
  };

  SensorId end_of_run(SensorId first, SensorId limit) const;
  CohortId open(Cohort cohort);
  CohortId join(Round round, bool expected);
  void leave(CohortId id, std::uint32_t members, std::uint32_t expected_members);

  std::vector<CohortId> cohort_of_;
  std::vector<std::uint8_t> expected_;
  std::vector<Cohort> cohorts_;
  std::set<CohortId> unused_;
  CohortId last_joined_ = 0;
};

}  // namespace grove
