#pragma once

#include <string>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// Whom rounds wait for since a restore, where no lease shows that, and what ends each wait.
std::vector<std::string> restore_waits(const Ledger& ledger);
// What a retirement of these sensors and journals gives up by ending such waits.
std::vector<std::string> costs_of_ending_restore_waits(const SensorSet& sensors,
                                                       const std::set<JournalId>& journals,
                                                       const Ledger& ledger);
// Tells of the gateways that a retirement of these sensors spares, since it is meant for such a wait.
std::optional<std::string> note_on_later_gateways(const SensorSet& sensors, const Ledger& ledger);

}  // namespace grove
