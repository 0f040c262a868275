#pragma once

#include "nodes/api/replica_times.h"
#include "protocol/collector/leader.h"
#include "protocol/wire/samples.h"

namespace grove {

// What a replica tells the others twice a second, so that the status of each is as good as the leader's.
// None of it is worth a place in the log.
struct Bulletin {
  std::string api_url;
  std::string release;
  Micros unix_time = 0;  // As it would give it as leader.
  Micros own_clock = 0;
  bool clock_is_confirmed = false;    // By another replica's.
  Micros settled_time = 0;            // Its own clock without the leaps that it doubts.
  Micros doubt_left = 0;              // Until it believes those.
  std::vector<NodeId> linked_relays;  // None unless it could lead.
  Micros backup_began = 0;            // As in a BackupNote.
  std::string backup_trouble;
  std::string results_trouble;
  LogIndex applied_index = 0;
  ReplicaTimes times;
  // Only a leader has these.
  std::string link_use;  // As the Collector gives it, since only a status needs it decoded.
  LeaderFindings findings;
  Trailing<SampleNews> samples;  // A part of them.

  GROVE_FIELDS(api_url, release, unix_time, own_clock, clock_is_confirmed, settled_time, doubt_left,
               linked_relays, backup_began, backup_trouble, results_trouble, applied_index, times, link_use,
               findings, samples)
};

}  // namespace grove
