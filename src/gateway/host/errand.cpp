#include "gateway/host/errand.h"

namespace grove::gateway {
namespace {

// The collector is asked every second about sensors that another keeps. With an older answer it is out of
// reach, and no writer should wait for it.
constexpr Micros oldest_live_answer = 3 * second;

}  // namespace

// A writer would drop what is refused, and whoever kept a sensor may have let go since the last answer.
bool Errand::asks_about_held_sensors() const {
  SeatKeeper& seats = host_.admission().seats;
  if (!seats.stands_by_for_any()) return false;
  bool asks = false;
  for (const Batch::Offer& offer : batch_.offers) {
    const SensorId id = batch_.table().id_of(offer.sensor);
    const SegmentId segment = host_.admission().campus().sensors[id].segment;
    if (!seats.all_heard().contains(segment)) continue;
    SeatKeeper::Heard& heard = seats.heard(segment);
    if (heard.asked_at > began_at_ || began_at_ - heard.asked_at > oldest_live_answer ||
        !heard.held.contains(id))
      continue;
    asks = true;
    if (heard.doubted_at >= began_at_) continue;
    heard.doubted_at = began_at_;
    host_.around.wake_uplink(segment);
  }
  return asks;
}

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
      if (batch_.can_be_resent && now.steady - began_at_ < patience / 2 && asks_about_held_sensors())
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
