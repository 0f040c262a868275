#pragma once

#include "gateway/host/fold.h"
#include "gateway/host/host.h"

namespace grove::gateway {

// The copy of a journal that the host has left, from which a host of its own delivers what a restored log
// lacks. It stands in for that host's scribe. The leases have ended, so nothing that changes needs to be
// stored.
class FormerJournal {
 public:
  // Keeps the reference. Throws MalformedInput.
  explicit FormerJournal(const journal::Copy& copy);

  // Only a copy whose leases are closed has the last word on them.
  bool has_ended() const;

  // Until it is lent.
  const Spool& spool() const { return *fold_.folded; }

  void lend_to(Host& host, Instant now);
  // Call it whenever the host wakes its scribe. Returns the readings that the log has refused.
  UndeliveredReadings tend(Host& host);

 private:
  const journal::Copy& copy_;
  Fold fold_;
};

// The collector has lately answered it.
bool is_making_way(const Host& host, Micros now);

// For a copy that 0.8.0 has put aside without its journal's id. Both hosts' copies get the same. It is 0 if
// there is no lease, and true ids never have the highest bit.
JournalId made_up_id(const Spool& spool);

// The log has all that it takes, and knows it.
bool has_redelivered(Host& host);

}  // namespace grove::gateway
