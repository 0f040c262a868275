// A gateway that the lost log had retired may have delivered after the backup. It delivers that again under
// its remnants: the same leases, with seats that end where any other source's begin.
#include "protocol/ledger/seat_book.h"

namespace grove {
namespace {

// What the log may have of a lease that it has no seats of.
Seat logged_part(SensorId sensor, const Seat& told, bool is_converted, const SeatBook::View& view) {
  Seat seat{{told.rounds.first, told.rounds.first}, told.taken};
  if (!is_converted) return seat;
  SensorSet alone;
  alone.append(sensor);
  for (const OldLease& old : view.leases.old_leases_of(alone, view.campus, view.namesakes))
    seat.rounds.end = std::max(seat.rounds.end, old.rows.end());
  return seat;
}

// A retired lease keeps the end that its journal had told, but the rounds past its cells may be a
// successor's.
Seat logged_part(SensorId sensor, const Lease& retired) {
  Seat seat = *retired.seating->seats.find(sensor);
  const Round cells_end = std::max(retired.seating->rows.end(), retired.supplements_end);
  seat.rounds.end = std::clamp(cells_end, seat.rounds.first, seat.rounds.end);
  return seat;
}

}  // namespace

void SeatBook::retire_again(Key key, const Context& context) {
  if (accounts_.at(key).is_retired) return;
  retire(key, context);
  with_remnants_[key];
}

bool SeatBook::may_revive(const Lease& lease, const View& view) const {
  return lease.state == LeaseState::retired && lease.seating &&
         with_remnants_.contains({lease.segment, lease.seating->journal}) &&
         lease.closed_below(view.frontiers) >= view.frontiers.final_below();
}

std::set<JournalId> SeatBook::unheard_remnants(const View& view) const {
  std::set<JournalId> journals;
  for (const auto& [key, newest] : with_remnants_) {
    const Account& account = accounts_.at(key);
    if (account.heard_in != view.roll_call.history() && std::max(newest, account.last_learned) != Revision{})
      journals.insert(key.journal);
  }
  return journals;
}

// Later, rows that it would add to may have been complete.
bool SeatBook::takes_remnants(Key key, const View& view) const {
  return with_remnants_.contains(key) && (awaited_.contains(key) || view.roll_call.holds_rounds() ||
                                          (awaits_gateways() && !knows_lost_log()));
}

// Then it is not known where the seats of its successors begin.
bool SeatBook::must_remnant_wait(Key key, const SeatedLease& terms, const Context& context) const {
  const View& view = context.view;
  if (!are_of_segment(terms.seats.sensors(), terms.sensors_digest, key.segment, view.campus)) {
    context.roll_call.await_edit(context.of_leases.open_from);
    return true;
  }
  // A backup of an earlier release has its lease without seats, and that would pass for a sender's.
  context.leases.end_converted_predecessors(terms, key.segment, context.of_leases);
  bool waits = !terms.has_ended() || !due_.empty() || view.roll_call.awaits_edit();
  const auto may_follow = [&](Key other, const Account& account) {
    const auto remnant = with_remnants_.find(other);
    const bool is_earlier = remnant != with_remnants_.end() && account.has_waiting_lease &&
                            std::pair(remnant->second, other) < std::pair(with_remnants_.at(key), key);
    return awaited_.contains(other) && other.journal != key.journal && !is_earlier;
  };
  terms.seats.for_each([&](SensorId sensor, const Seat&) {
    waits |= unheard_.awaits_person(sensor, view.namesakes) ||
             view.leases.is_bound_by_sender(sensor, view.namesakes);
    view.namesakes.for_all(sensor, [&](SensorId id) {
      for (const auto& [other, account] : accounts_in(view.campus.sensors[id].segment))
        waits |= may_follow(other, account);
    });
  });
  return waits;
}

Round SeatBook::end_of_room(JournalId journal, SensorId sensor, const Seat& seat, const View& view) const {
  const Round from = seat.rounds.end;
  Round end = no_round;
  for (const Holding& other : holdings_of(sensor, view)) {
    if (other.key.journal != journal && other.seat.cells().end() > from)
      end = std::min(end, other.seat.rounds.first);
  }
  view.namesakes.for_all(sensor, [&](SensorId id) {
    const auto used = used_.find(id);
    RoundSet later = used == used_.end() ? RoundSet() : difference(used->second, seat.taken);
    later.drop_before(from);
    if (!later.empty()) end = std::min(end, later.ranges().front().first);
  });
  return std::max(from, end);
}

void SeatBook::revive(Key key, SeatedLease terms, const Context& context) {
  const View& view = context.view;
  Account& account = accounts_.at(key);
  const Lease* const known = view.leases.find(terms.token);
  const bool is_unseated = view.leases.has_ended_unseated(terms, key.segment, view.frontiers);
  const bool is_remnant = known == nullptr || is_unseated
                              ? terms.order > account.last_learned && terms.token != 0 && !terms.seats.empty()
                              : may_revive(*known, view) && known->seating->journal == key.journal &&
                                    known->sensors == terms.seats.sensors();
  if (!is_remnant || terms.order.history >= view.roll_call.history()) return;

  std::exchange(terms.seats, {}).for_each([&](SensorId id, const Seat& told) {
    Seat seat = known != nullptr && known->seating ? logged_part(id, *known)
                                                   : logged_part(id, told, terms.is_converted(), view);
    if (told.rounds.end > seat.rounds.end) {
      take_from_senders(id, context);
      seat.rounds.end = std::min(told.rounds.end, end_of_room(key.journal, id, seat, view));
    }
    if (RoundSet early = difference(told.ahead, seat.ahead); !early.empty()) {
      // The rounds of its early readings come back too, unless another source may have filled them.
      take_from_senders(id, context);
      early.drop_before(context.first_incomplete_round(id));
      for (const Holding& other : holdings_of(id, view)) early = difference(early, other.seat.cells());
      view.namesakes.for_all(id, [&](SensorId each) {
        if (const auto used = used_.find(each); used != used_.end()) early = difference(early, used->second);
      });
      seat.ahead.add_all(early);
    }
    terms.seats.append(id, seat);
  });
  if (known == nullptr) return seat_replayed(key, std::move(terms), context);
  if (is_unseated)
    return enter(account, context.leases.seat_ended(terms, key.journal, context.of_leases), context);
  const Revision last_learned = account.last_learned;
  enter(account, context.leases.reopen(terms), context);
  account.last_learned = last_learned;
}

// A copy is left, and it has what the journal delivered in its other segments too.
void SeatBook::await_other_remnants(JournalId journal, const View& view) {
  for (const SegmentId segment : segments_of(journal)) {
    const Key key{segment, journal};
    const Account& account = accounts_.at(key);
    const bool is_in_use =
        segment < view.campus.segments.size() && !view.campus.segments[segment].relays.empty();
    if (!is_in_use || account.heard_in == view.roll_call.history() || !takes_remnants(key, view) ||
        std::max(with_remnants_.at(key), account.last_learned) == Revision{})
      continue;
    awaited_.insert(key);
    returned_.insert(key);
  }
}

void SeatBook::take_remnants(Key key, const SeatReport& report, const Context& context) {
  await_other_remnants(key.journal, context.view);
  if (!report.leases.empty()) with_remnants_[key] = report.leases.back().order;
  const auto waits = [&](const SeatedLease& terms) { return must_remnant_wait(key, terms, context); };
  Account& account = accounts_.at(key);
  account.has_waiting_lease = std::ranges::any_of(report.leases, waits);
  if (account.has_waiting_lease) return;
  for (const SeatedLease& terms : report.leases) revive(key, terms, context);
  with_remnants_.erase(key);
}

}  // namespace grove
