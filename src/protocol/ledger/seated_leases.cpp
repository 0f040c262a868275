
#include "protocol/ledger/leases.h"

namespace grove {

Round Leases::take_from_sender(SensorId sensor, const Context& context) {
  Frontiers& frontiers = context.frontiers;
  end_holder_of(sensor, LeaseState::fenced, context);
  SensorSet alone;
  alone.append(sensor);
  frontiers.pass_on_holes(alone, false);
  bring_back_if_astray(sensor, context);
  return std::max(frontiers.frontier(sensor), frontiers.final_below());
}

Seat Leases::make_way(SensorId sensor, const Context& context) {
  start_after_namesakes(sensor, context);
  Round first = take_from_sender(sensor, context);
  // A seat has one series, so it gets no round of a former id.
  const auto formers =
      former_series_of(sensor, first, context.campus, context.namesakes, context.version_starts);
  if (!formers.empty()) context.frontiers.postpone(sensor, first = formers.back().end);
  return {{first, no_round}, context.strays.taken_for(sensor, first)};
}

const Lease& Leases::seat(const SeatedLease& terms, JournalId journal, SegmentId segment,
                          const Context& context) {
  Lease& lease = table_.add({.token = terms.token,
                             .incarnation = ++last_incarnation_,
                             .segment = segment,
                             .sensors = terms.seats.sensors(),
                             .binding = true,
                             .seating = Seating{journal, terms.order, terms.seats, terms.rows_end}});
  Round first_start = ~Round{0};
  terms.seats.for_each([&](SensorId id, const Seat& seat) {
    lease.append(id, run_of(id, seat, context.campus), first_start);
    if (context.frontiers.leased(id)) return;
    table_.set_holder(id, lease);
    context.frontiers.set_expected(id, false);
  });
  lease.seal = {first_start};
  lease.seating->rows.add({0, first_start});
  if (!terms.is_converted()) return lease;
  // If it is retired, its successor must not get the rounds that those have filled.
  for (const OldLease& old : old_leases_of(lease.sensors, context.campus, context.namesakes))
    lease.supplements_end = std::max(lease.supplements_end, old.rows.end());
  return lease;
}

void Leases::set_ends(const SeatedLease& terms) {
  Seating& seating = *table_.edit(terms.token)->seating;
  seating.rows_end = std::min(seating.rows_end, terms.rows_end);
  std::exchange(seating.seats, {}).for_each([&](SensorId id, Seat seat) {
    if (const Seat* const told = terms.seats.find(id);
        told != nullptr && told->rounds.end <= seat.rounds.end) {
      seat.rounds.end = std::max(seat.rounds.first, told->rounds.end);
      seat.ahead = told->ahead;
    }
    seating.seats.append(id, seat);
  });
}

const Lease& Leases::reopen(const SeatedLease& terms) {
  Lease& lease = *table_.edit(terms.token);
  lease.state = LeaseState::active;
  table_.file_anew(lease);
  lease.seating->seats = terms.seats;
  lease.seating->rows_end = terms.rows_end;
  return lease;
}

Grant Leases::attach_seated(const Attach& attach, const Context& context) {
  Frontiers& frontiers = context.frontiers;
  Lease& lease = *table_.edit(attach.token);
  if (lease.has_rows_left(frontiers)) {
    if (!lease.has_track()) take_track(lease, context);
    frontiers.skip_to(lease.first_starter, std::min(attach.offered.first, lease.seating->rows_end));
  }
  if (lease.has_track() && !lease.has_rows_left(frontiers)) leave_track(lease, frontiers);

  Grant grant{lease.state, lease.frontier(frontiers), {}, lease.runs, lease.incarnation};
  grant.reported.emplace();
  grant.binding = lease.binding_state(context.campus, context.unix_time);
  if (!lease.has_track()) grant.has_all_rows = true;
  return grant;
}

void Leases::take_track(Lease& lease, const Context& context) {
  Frontiers& frontiers = context.frontiers;
  for (const std::uint64_t token : holders_of(lease.sensors)) leave_track(*table_.edit(token), frontiers);
  Seating& seating = *lease.seating;
  seating.seats.for_each([&](SensorId id, const Seat& seat) {
    table_.set_holder(id, lease);
    frontiers.bring_back(id, std::max(seat.rounds.first, frontiers.final_below()));
  });
  frontiers.open(lease.sensors, lease.incarnation = ++last_incarnation_, std::exchange(seating.rows, {}));
  seating.has_track = true;
  count_seal(lease.seal);
  table_.file_anew(lease);
}

void Leases::leave_track(Lease& lease, Frontiers& frontiers) {
  lease.seating->rows = frontiers.rounds_of(lease.first_starter);
  lease.seating->has_track = false;
  frontiers.close(lease.sensors);
  frontiers.pass_on_holes(lease.sensors, false);
  lease.sensors.for_each([&](SensorId id) {
    frontiers.set_expected(id, false);
    frontiers.postpone(id, lease.closed_below(frontiers));
  });
  uncount_seal(lease.seal);
  table_.file_anew(lease);
}

// A sensor's next source starts where its seat ends, however many empty rows have passed that.
void Leases::unseat(std::uint64_t token, LeaseState reason, const Context& context) {
  Frontiers& frontiers = context.frontiers;
  Lease& lease = *table_.edit(token);
  if (lease.has_track()) leave_track(lease, frontiers);
  Seating& seating = *lease.seating;
  const Round closed_below = std::max(lease.closed_below(frontiers), frontiers.final_below());
  const Round cells_end = std::max(seating.rows.end(), lease.supplements_end);
  std::exchange(seating.seats, {}).for_each([&](SensorId id, Seat seat) {
    if (seat.is_open()) seat.rounds.end = std::max(seat.rounds.first, cells_end);
    seating.seats.append(id, seat);
    context.strays.take(id, seat.taken);
    context.strays.take(id, seat.ahead);
    if (frontiers.leased(id)) return;
    const Round next = std::max(seat.rounds.end, closed_below);
    last_holder_of(id) == &lease ? frontiers.bring_back(id, next) : frontiers.postpone(id, next);
  });
  lease.state = reason;
  lease.changed_unix = context.unix_time;
  table_.file_anew(lease);
}

}  // namespace grove
