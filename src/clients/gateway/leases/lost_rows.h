#pragma once

#include <span>

#include "clients/gateway/leases/verdict_report.h"
#include "clients/gateway/spool/spool.h"

namespace grove::gateway {

// The rows of a lease that a restore has taken out of the log, on their way into the lease that takes its
// place. They may fill the spool, so no more than a block of them is unpacked at a time.
class LostRows {
 public:
  // Takes them from a lease that must bind, stand by or close before the next write. Keeps the references.
  LostRows(Spool& spool, SpooledLease& lease, VerdictReport& report)
      : spool_(spool),
        lease_(lease),
        report_(report),
        clock_(lease.terms().clock),
        rows_(spool.take_lost_rows(lease)) {}

  // `known_empty` has, by position, rounds before the lease's start in which the log lacks these readings.
  // Moves the progress so that they can count there.
  void make_room(std::span<const RoundRange> known_empty, LeaseProgress& progress) const;
  // The lease must bind. True if it had to give any up.
  bool deliver(std::span<const RoundRange> known_empty);
  // True if there were any.
  bool give_up(Verdict verdict);

 private:
  // False if the lease cannot take it any more.
  bool deliver(const HeldReading& reading, RoundRange known_empty);

  Spool& spool_;
  SpooledLease& lease_;
  VerdictReport& report_;
  RoundClock clock_;  // The lost lease's. A bootstrap may number the rounds anew.
  RowStore rows_;
};

}  // namespace grove::gateway
