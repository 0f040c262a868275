#pragma once

#include "upgrade/format_9/seats.h"

namespace grove::format_9 {

// The roster of a journal, and how far its leases have come.
struct Standstill {
  Revision roster;
  Round progress = 0;

  auto operator<=>(const Standstill&) const = default;
  GROVE_FIELDS(roster, progress)
};

// A host that has been heard to wait for another. Its copy may be the last, until its journal moves again.
struct Survivor {
  JournalId journal = 0;
  journal::HostName host;
  Standstill standstill;

  auto operator<=>(const Survivor&) const = default;
  GROVE_FIELDS(journal, host, standstill)
};

}  // namespace grove::format_9
