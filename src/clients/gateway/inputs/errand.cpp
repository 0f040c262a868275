#include "clients/gateway/inputs/errand.h"

#include <utility>

namespace grove::gateway {

Errand::Need Errand::advance(Instant now) {
  if (!doubts_) doubts_ = admission_.ownership.doubts();
  if (!writes_needed_) {
    check_term(now);
    const Micros unix_time = std::exchange(arrival_, std::nullopt).value_or(now.unix_time);
    if (!batch_.offers.empty() && !admission_.can_admit(batch_, now, runs_.all())) return Need::turn;
    if (admission_.leaves_with_sender(batch_))
      throw NotServing("this gateway has no lease for these sensors yet");
    refusals_ = admission_.admit(batch_, {now.steady, unix_time}, runs_.all(), sender_);
    if (make_notes_) {
      for (const InputNote& note : make_notes_(refusals_)) admission_.spool.add_note(note);
    }
    writes_needed_ = admission_.spool.writes_needed();
  }
  if (admission_.spool.writes_ended() < *writes_needed_) return Need::write;
  // The process may have been frozen since.
  check_term(now);
  // Without offers it may still acknowledge redeliveries, though none is read while the gateway is in doubt.
  const bool has_only_notes = batch_.offers.empty() && doubts_ == admission_.ownership.doubts();
  return admission_.ownership.phase() == Phase::serving || has_only_notes ? Need::nothing : Need::turn;
}

void Errand::check_term(Instant now) {
  Ownership& ownership = admission_.ownership;
  if (!term_) term_ = ownership.term();
  ownership.note_running(now);
  if (ownership.term() != term_ || !ownership.keeps_inputs()) throw NotServing();
}

}  // namespace grove::gateway
