// A log and a spool of an earlier release are converted apart. The log has the gateway's lease without seats,
// until a journal shows that lease's token: docs/dev/upgrade.md.
#include "upgrade/format_8/leases.h"

namespace grove::format_8 {
namespace {

// Whether it knows which cells the log's lease of its sensors has filled.
bool is_converted_heir(const SeatedLease& lease) {
  constexpr std::uint64_t first_token = std::uint64_t{0x68656972} << 32;
  return lease.is_converted() && lease.token == first_token + lease.order.number;
}

}  // namespace

bool Leases::awaits_seats(const SeatedLease& terms, SegmentId segment) const {
  const Lease* const lease = find(terms.token);
  return terms.is_converted() && lease != nullptr && !lease->seating && lease->state <= LeaseState::lapsed &&
         lease->segment == segment && lease->sensors == terms.seats.sensors();
}

const Lease& Leases::seat_converted(SeatedLease terms, JournalId journal, const Context& context) {
  const Lease former = *find(terms.token);
  const RoundSet rows = former.passed(context.frontiers);
  // The first gateways had ordinary leases. They did not store where those began, and those could lapse.
  Round first = former.binding ? 0 : std::ranges::min(former.runs, {}, &LeaseRun::start).start;
  if (former.state == LeaseState::lapsed) first = std::max(rows.end(), context.frontiers.final_below());
  std::exchange(terms.seats, {}).for_each([&](SensorId id, Seat seat) {
    seat.rounds = {std::max(seat.rounds.first, first), std::max(seat.rounds.end, first)};
    terms.seats.append(id, seat);
  });
  end(*find(terms.token), LeaseState::released, context);
  ended_.erase(terms.token);
  context.frontiers.pass_on_holes(former.sensors, false);

  Lease& lease = *find(seat(terms, journal, former.segment, context).token);
  lease.seating->rows.add_all(rows);
  lease.supplements = former.supplements;
  lease.seal = {std::max(lease.seal.below, former.seal.below), former.seal.trails, former.seal.lateness};
  return lease;
}

void Leases::end_converted_predecessors(const SeatedLease& terms, SegmentId segment, const Context& context) {
  Frontiers& frontiers = context.frontiers;
  terms.seats.for_each([&](SensorId sensor, const Seat&) {
    context.namesakes.for_all(sensor, [&](SensorId id) {
      const Lease* const lease = binder_of(id);
      // Only a gateway's seal trails.
      if (lease == nullptr || lease->seating || lease->segment != segment || !lease->seal.trails) return;
      const SensorSet sensors = lease->sensors;
      const Round open_from = std::max(lease->closed_below(frontiers), frontiers.final_below());
      end_holder_of(id, LeaseState::released, context);
      if (!is_converted_heir(terms)) return;
      frontiers.pass_on_holes(sensors, false);
      sensors.for_each([&](SensorId own) {
        if (terms.seats.find(own) != nullptr) frontiers.bring_back(own, open_from);
      });
    });
  });
}

void Leases::record_unseated(HistoryId history, const Frontiers& frontiers) {
  for (const auto& [token, lease] : active_) {
    if (!lease.binds() || lease.seating) continue;
    // A sensor that has yet to start has the rounds that its last lease has spoken for.
    std::map<Round, SensorSet> by_frontier;
    lease.sensors.for_each([&](SensorId id) { by_frontier[frontiers.frontier(id)].append(id); });
    for (const auto& [frontier, sensors] : by_frontier) {
      const SensorId first = sensors.ranges().front().first;
      Lease record{.token = (std::uint64_t{0x6f} << 56) + (std::uint64_t{lease.segment} << 32) + first,
                   .incarnation = lease.incarnation,
                   .segment = lease.segment,
                   .sensors = sensors,
                   .first_starter = first,
                   .state = LeaseState::released,
                   .reported = lease.passed(frontiers),
                   .seal = {lease.closed_below(frontiers)},
                   .supplements = lease.supplements,
                   .repeated_below = history,
                   .supplements_end = token};
      record.reported.add({0, frontier});
      ended_.emplace(record.token, record);
    }
  }
}

}  // namespace grove::format_8
