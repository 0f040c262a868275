#pragma once

#include <string>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// A journal's id, as `grove retire --gateway` takes it. The second adds its gateway's name.
std::string gateway_id(JournalId journal);
std::string gateway_text(JournalId journal, const Ledger& ledger);

// What the readings are that the journals have dropped, and that the restored backup lacks.
std::vector<std::string> costs_of_accepting_loss(const Ledger& ledger);
// Whom rounds wait for since a restore, where no lease shows that, and what ends each wait.
std::vector<std::string> restore_waits(const Ledger& ledger);
// What a retirement of these sensors and journals gives up by ending such waits.
std::vector<std::string> costs_of_ending_restore_waits(const SensorSet& sensors,
                                                       const std::set<JournalId>& journals,
                                                       const Ledger& ledger);
// Tells of the gateways that a retirement of these sensors spares, since it is meant for such a wait.
std::optional<std::string> note_on_later_gateways(const SensorSet& sensors, const Ledger& ledger);

}  // namespace grove
