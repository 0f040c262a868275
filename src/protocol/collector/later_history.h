#pragma once

#include "protocol/ledger/ledger.h"

// A restore, an override or a bootstrap names its history by a clock, and the one before may have had a
// faster clock. All who know that one would take this for outdated:
// journal/bugs/a-restore-under-a-slower-clock.md.
namespace grove {

// The newest that its gateway has heard of.
HistoryId history_known_to(const GatewayReport& report);

// Whether the log must begin a history after this one. Once its wait has ended, it may be the outdated party.
bool must_outrank(HistoryId known, const Ledger& ledger, Micros unix_time);

}  // namespace grove
