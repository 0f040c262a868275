// A successor's journal remembers that the seats before its own were ended, for a log that has forgotten it:
// journal/bugs/empty-rows-bar-a-successor.md.
#include "protocol/ledger/seat_book.h"

namespace grove {

// A retirement ends a seat too, but past the cells that this log has, and another log may have more.
bool SeatBook::has_ended_itself(const Lease& lease, SensorId sensor, const View& view) const {
  const Seat* const seat = lease.seating->seats.find(sensor);
  if (seat == nullptr || seat->is_open()) return false;
  return !is_retired(lease.seating->journal) || (lease.seating->order.history == view.roll_call.history() &&
                                                 seat->rounds.end < lease.seating->rows.end());
}

Handovers SeatBook::handovers_to(Key key, const View& view) const {
  Handovers handovers;
  const std::optional<SeatOffer>& offer = accounts_.at(key).offer;
  if (!offer) return handovers;
  offer->seats.for_each([&](SensorId sensor, const Seat&) {
    std::set<std::uint64_t> tokens;
    const auto consider = [&](const Lease* lease, SensorId id) {
      if (lease != nullptr && lease->seating && lease->seating->journal != key.journal &&
          has_ended_itself(*lease, id, view))
        tokens.insert(lease->token);
    };
    for (const Holding& holding : holdings_of(sensor, view)) consider(holding.lease, holding.id);
    view.namesakes.for_all(sensor, [&](SensorId id) { consider(view.leases.last_holder_of(id), id); });
    for (const std::uint64_t token : tokens) handovers[token].append(sensor);
  });
  return handovers;
}

void SeatBook::recall_handovers(const SeatedLease& terms, const Handovers& handovers,
                                const Context& context) {
  const View& view = context.view;
  for (const auto& [token, sensors] : handovers) {
    const Lease* const giver = view.leases.find(token);
    if (giver == nullptr || !giver->seating) continue;
    // The giver's own word is newer. But it has given none if it had dropped the lease before the restore.
    const bool has_own_word =
        giver->state == LeaseState::released
            ? giver->seating->rows_end != no_round
            : accounts_.at({giver->segment, giver->seating->journal}).heard_in > terms.order.history;
    if (has_own_word) continue;
    Seats seats;
    giver->seating->seats.for_each([&, &handed_over = sensors](SensorId id, Seat seat) {
      view.namesakes.for_all(id, [&](SensorId next_id) {
        const Seat* const next = handed_over.contains(next_id) ? terms.seats.find(next_id) : nullptr;
        if (next == nullptr) return;
        const Round settled_end = end_of_settled_repeats(*giver, id, context);
        seat.rounds.end = shorten_seat(*giver, id, seat, std::max(next->rounds.first, settled_end));
      });
      seats.append(id, seat);
    });
    context.leases.set_seats(token, std::move(seats));
    note_stand_ins(*giver, context);
  }
}

// A repeat stands once its own journal has sealed it, or its row has been complete.
Round SeatBook::end_of_settled_repeats(const Lease& giver, SensorId sensor, const Context& context) const {
  if (!repeated_.contains(sensor)) return 0;
  const bool is_over = !giver.binds() && !may_revive(giver, context.view);
  return std::min(giver.repeated_below, std::max({giver.seal.below, context.first_incomplete_round(sensor),
                                                  is_over ? converted_repeats_end_ : 0}));
}

Round SeatBook::shorten_seat(const Lease& giver, SensorId sensor, const Seat& seat, Round end) {
  end = std::clamp(end, seat.rounds.first, seat.rounds.end);
  if (const auto used = used_.find(sensor); used != used_.end() && !giver.binds())
    seat.taken.for_each_gap_in({end, seat.rounds.end}, [&](RoundRange empty) { used->second.remove(empty); });
  return end;
}

}  // namespace grove
