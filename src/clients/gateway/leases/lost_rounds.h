#pragma once

#include <map>
#include <optional>
#include <set>

#include "clients/gateway/leases/open_rounds.h"
#include "clients/gateway/spool/spool.h"

namespace grove::gateway {

// What a lease that a restore has taken out of the log knew of the backup's open rounds, for the lease of the
// same sensors that takes its place. A cell that it found empty is empty in any backup of its history. A held
// sensor's filled cells can be amended too, if the history of deliveries tells what the backup has in each.
class LostRounds {
 public:
  // Nothing unless the log's last lease of these sensors, `untouched_since`, is an earlier one of that
  // history.
  static std::optional<LostRounds> of(const Lineage& before, std::uint64_t untouched_since,
                                      const std::optional<LoggedLease>& logged, Round sealed_below);

  // The first round that the sensor may fill, or no_round. `start` is the one that the collector has granted.
  Round open_from(SensorId sensor, bool is_held, Round start) const;
  void note_reopened(SensorId sensor, Round start) { reopened_below_[sensor] = start; }

  // These follow the lease's binding, in this order. Between them it takes the readings that it has brought
  // along.
  void restore_holds(Spool& spool, SpooledLease& lease);
  void restore_other_cells(Spool& spool, SpooledLease& lease) const;

 private:
  LostRounds(Holds held, OpenRounds open) : held_(std::move(held)), open_(std::move(open)) {}

  void compare_with(const LoggedLease& logged, Round sealed_below);
  void drop_copies(Spool& spool, SpooledLease& lease, const Holds& restored);
  void add_cells(Spool& spool, SpooledLease& lease, const std::map<SensorId, RoundSet>& rounds) const;

  Holds held_;
  OpenRounds open_;
  std::set<SensorId> filled_;  // Those that have a cell in its pages.
  UndoneCells undone_;
  SensorSet compared_;  // Those of which `undone_` tells.
  std::map<SensorId, Round> reopened_below_;
};

}  // namespace grove::gateway
