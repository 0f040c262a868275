#include "gateway/host/errand.h"

namespace grove::gateway {
namespace {

// Whether all its sensors are another's by answers from before this time. That one may have let go since.
bool is_held_by_old_answers(const Batch& batch, Admission& admission, Micros since) {
  return std::ranges::all_of(batch.offers, [&](const Batch::Offer& offer) {
    const SensorId id = batch.table().id_of(offer.sensor);
    const auto heard = admission.seats.all_heard().find(admission.campus().sensors[id].segment);
    return heard != admission.seats.all_heard().end() && heard->second.held.contains(id) &&
           heard->second.in_touch_at <= since;
  });
}

}  // namespace

Errand::Need Errand::advance(Instant now) {
  Admission& admission = host_.admission();
  if (!term_) term_ = admission.term;
  const Phase phase = host_.intake_phase(now);
  if (!host_.leads() || admission.term != term_ || phase == Phase::retired) throw NotServing();
  began_at_ = std::min(began_at_, now.steady);
  if (batch_.can_be_resent && now.steady - began_at_ > patience && phase != Phase::serving)
    throw NotServing("this gateway reaches neither its second copy nor the collector");

  if (!writes_needed_) {
    // Its writer keeps it for whichever gateway has those sensors next.
    if (batch_.can_be_resent && admission.seats.has_only_ended_seats() && !admission.has_late_reading(batch_))
      throw NotServing("this gateway's leases have ended, so it takes only their late readings");
    const Micros unix_time = std::exchange(arrival_, std::nullopt).value_or(now.unix_time);
    std::span<const SensorRuns::Run> runs = runs_.all();
    if (!batch_.offers.empty()) {
      if (phase == Phase::handing_over) throw NotServing();
      if (phase == Phase::confirming || !admission.can_admit(batch_, now)) return Need::turn;
      // Its writer would drop it after a refusal, and the collector is asked about such sensors every second.
      if (batch_.can_be_resent && now.steady - began_at_ < patience / 2 &&
          is_held_by_old_answers(batch_, admission, began_at_))
        return Need::turn;
      if (admission.leaves_with_sender(batch_))
        throw NotServing("this gateway has no lease for these sensors yet");
      if (admission.awaits_time(batch_, now) || admission.awaits_edit_round(batch_)) {
        admission.await_senders(now);
        if (batch_.can_be_resent)
          throw NotServing(
              "this gateway awaits the collector, since its clock is behind or a unit has been edited");
        return Need::turn;
      }
      const std::size_t offered = batch_.offers.size();
      if (screen_ && !screen_(admission, now)) return Need::turn;
      if (batch_.offers.size() != offered) runs = {};
    }
    refusals_ = admission.admit(batch_, {now.steady, unix_time}, runs, sender_);
    if (batch_.can_be_resent) host_.note_taken_write(batch_);
    for (const InputNote& note : make_notes_ ? make_notes_(refusals_) : std::vector<InputNote>())
      admission.spool.add_note(note);
    writes_needed_ = admission.spool.writes_needed();
    host_.request_write();
    if (admission.holds.is_due()) host_.wake_holds();
  }
  if (admission.spool.writes_ended() < *writes_needed_) return Need::write;
  // The process may have been frozen, and retired meanwhile.
  return phase == Phase::confirming ? Need::turn : Need::nothing;
}

}  // namespace grove::gateway
