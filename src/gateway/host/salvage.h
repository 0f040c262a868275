#pragma once

#include "gateway/admission/input_notes.h"
#include "gateway/admission/sealer.h"
#include "gateway/journal/copy.h"
#include "gateway/spool/spool.h"
#include "protocol/seats/reports.h"

// What is left in a copy that no primary uses. One without a whole snapshot has nothing.
namespace grove::gateway {

struct Salvage {
  UndeliveredReadings readings;
  std::shared_ptr<const Campus> campus;
};

// The acknowledged readings that it does not know to be saved, and that this host has not listed.
Salvage unsaved_readings(const journal::Copy& copy, const journal::HostName& host, Instant now);
// This host lists what the spool's next write gives up.
void note_lister(Spool& spool, const journal::HostName& host);

// Null if it has none.
std::shared_ptr<const Campus> campus_in(const journal::Copy& copy);
CopyReach reach_of(const journal::Copy& copy);
std::vector<SparkplugSession> sparkplug_sessions_in(const journal::Copy& copy);
// No reading before its first record is undelivered.
bool has_all_undelivered(const journal::Copy& copy);

}  // namespace grove::gateway
