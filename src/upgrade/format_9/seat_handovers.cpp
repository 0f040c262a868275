// A successor's journal remembers that the seats before its own were ended, for a log that has forgotten it:
// journal/bugs/empty-rows-bar-a-successor.md.
#include "upgrade/format_9/seat_book.h"

namespace grove::format_9 {

void SeatBook::recall_handovers(const SeatedLease& terms, const Handovers& handovers,
                                const Context& context) {
  const View& view = context.view;
  for (const auto& [token, sensors] : handovers) {
    const Lease* const giver = view.leases.find(token);
    // Otherwise the log has the giver's own word, which is newer.
    if (giver == nullptr || !giver->seating || giver->state == LeaseState::released ||
        accounts_.at({giver->segment, giver->seating->journal}).heard_in > terms.order.history)
      continue;
    Seats seats;
    giver->seating->seats.for_each([&, &handed_over = sensors](SensorId id, Seat seat) {
      view.namesakes.for_all(id, [&](SensorId next_id) {
        const Seat* const next = handed_over.contains(next_id) ? terms.seats.find(next_id) : nullptr;
        if (next != nullptr) seat.rounds.end = shorten_seat(*giver, id, seat, next->rounds.first);
      });
      seats.append(id, seat);
    });
    context.leases.set_seats(token, std::move(seats));
    note_stand_ins(*giver, context);
  }
}

Round SeatBook::shorten_seat(const Lease& giver, SensorId sensor, const Seat& seat, Round end) {
  // Its retirement has settled repeats that it would have withdrawn.
  if (!giver.binds() && repeated_.contains(sensor)) end = std::max(end, giver.repeated_below);
  end = std::clamp(end, seat.rounds.first, seat.rounds.end);
  if (const auto used = used_.find(sensor); used != used_.end() && !giver.binds())
    seat.taken.for_each_gap_in({end, seat.rounds.end}, [&](RoundRange empty) { used->second.remove(empty); });
  return end;
}

}  // namespace grove::format_9
