#pragma once

#include <map>

#include "protocol/collector/replica_check.h"

namespace grove {

// How quick one replica is.
struct ReplicaTimes {
  Vitals vitals;
  bool gives_way = false;  // It leaves the lead to others because of its ailment.
  TimeSpent syncs;
  TimeSpent commits;
  std::map<ReplicaId, Micros> lags;  // How far each other replica is behind. Only a leader has these.

  GROVE_FIELDS(vitals, gives_way, syncs, commits, lags)
};

}  // namespace grove
