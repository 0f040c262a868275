#include "gateway/host/salvage.h"

#include "gateway/admission/admission.h"

namespace grove::gateway {

// It ends the leases as a retirement does, which also finds the held values that have yet to be sent.
UndeliveredReadings unsaved_readings(Spool spool, Instant now) {
  const IntakeSettings settings;
  VerdictReport unheard(settings.reported, [](std::string_view /*lines*/) {});
  Admission admission(settings, std::move(spool), unheard, 0, now);
  admission.serve(admission.spool.campus(), {}, now);
  for (const auto& [segment, account] : admission.spool.accounts()) {
    SeatAnswer answer{.serial = account.serial, .is_taken = true, .is_retired = true};
    for (const SpooledLease& lease : account.leases) {
      if (admission.seats.is_undelivered(lease))
        answer.leases.push_back({lease.token(), LeaseStanding::State::retired});
    }
    admission.seats.hear(segment, answer, 1, now);
  }
  return admission.spool.begin_write().undelivered;
}

}  // namespace grove::gateway
