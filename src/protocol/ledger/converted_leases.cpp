// A log and a spool of an earlier release are converted apart. The log has the gateway's lease without seats,
// until a journal shows that lease's token: docs/dev/upgrade.md.
#include "protocol/ledger/leases.h"

namespace grove {
namespace {

// A record's token has its segment and its first sensor, so that those of a segment follow one another.
std::uint64_t record_token(SegmentId segment, SensorId first_sensor) {
  return (std::uint64_t{0x6f} << 56) + (std::uint64_t{segment} << 32) + first_sensor;
}

// The converter has put its token and its history in two fields that only a seated lease needs.
OldLease from_record(const Lease& record, SensorSet sensors) {
  return {record.supplements_end, record.repeated_below, record.incarnation, std::move(sensors),
          record.reported,        record.supplements,    record.seal.below};
}

// For a binding lease. Only a gateway's seal trails.
bool is_converted_gateways(const Lease& lease) { return !lease.seating && lease.seal.trails; }

}  // namespace

bool Leases::is_record(const Lease& lease) {
  // A source may choose any token, but none of its leases has been granted and has no runs.
  return lease.token == record_token(lease.segment, lease.first_starter) && lease.incarnation != 0 &&
         lease.runs.empty();
}

std::vector<OldLease> Leases::old_leases_of(const SensorSet& sensors, const Campus& campus,
                                            const Namesakes& namesakes) const {
  std::map<std::uint64_t, SensorSet> by_record;
  sensors.for_each([&](SensorId sensor) {
    const Lease* last = nullptr;
    SensorId last_id = 0;
    namesakes.for_all(sensor, [&](SensorId id) {
      const SegmentId segment = campus.sensors[id].segment;
      const auto end = ended().upper_bound(record_token(segment, id));
      for (auto next = ended().lower_bound(record_token(segment, 0)); next != end; ++next) {
        if (id >= last_id && is_record(next->second) && next->second.sensors.contains(id))
          std::tie(last, last_id) = std::pair(&next->second, id);
      }
    });
    if (last != nullptr) by_record[last->token].append(sensor);
  });
  std::vector<OldLease> found;
  found.reserve(by_record.size());
  for (auto& [token, own] : by_record) found.push_back(from_record(ended().at(token), std::move(own)));
  return found;
}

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
  end(*table_.edit(terms.token), LeaseState::released, context);
  table_.erase(terms.token);
  context.frontiers.pass_on_holes(former.sensors, false);

  Lease& lease = *table_.edit(seat(terms, journal, former.segment, context).token);
  lease.seating->rows.add_all(rows);
  lease.supplements = former.supplements;
  lease.seal = {std::max(lease.seal.below, former.seal.below), former.seal.trails, former.seal.lateness};
  return lease;
}

bool Leases::has_ended_unseated(const SeatedLease& terms, SegmentId segment,
                                const Frontiers& frontiers) const {
  const Lease* const lease = find(terms.token);
  return terms.is_converted() && lease != nullptr && !lease->seating && lease->binding &&
         lease->state == LeaseState::released && lease->segment == segment &&
         lease->sensors == terms.seats.sensors() && lease->seal.below >= frontiers.final_below();
}

const Lease& Leases::seat_ended(const SeatedLease& terms, JournalId journal, const Context& context) {
  const Lease former = *find(terms.token);
  table_.erase(terms.token);
  RoundSet rows({0, former.end_frontier});
  for (const RoundRange hole : former.late) rows.remove(hole);
  Lease& lease = *table_.edit(seat(terms, journal, former.segment, context).token);
  lease.seating->rows.add_all(rows);
  lease.supplements = former.supplements;
  lease.seal = {std::max(lease.seal.below, former.seal.below), true};
  return lease;
}

void Leases::end_converted_predecessors(const SeatedLease& terms, SegmentId segment, const Context& context) {
  terms.seats.for_each([&](SensorId sensor, const Seat&) {
    context.namesakes.for_all(sensor, [&](SensorId id) {
      const Lease* const lease = binder_of(id);
      if (lease != nullptr && is_converted_gateways(*lease) && lease->segment == segment)
        end_holder_of(id, LeaseState::released, context);
    });
  });
}

bool Leases::awaits_converted_gateway(HistoryId history) const {
  constexpr std::uint32_t last = ~std::uint32_t{0};
  const auto is_awaited = [&](const ByToken::value_type& each) {
    const Lease& record = each.second;
    const Lease* const lease = is_record(record) ? binder_of(record.first_starter) : nullptr;
    return lease != nullptr && is_converted_gateways(*lease) && from_record(record, {}).history < history;
  };
  return history != 0 && std::any_of(ended().lower_bound(record_token(0, 0)),
                                     ended().upper_bound(record_token(last >> 8, last)), is_awaited);
}

std::optional<Round> Leases::reopen_old_rounds(SensorId sensor, const Context& context) const {
  SensorSet alone;
  alone.append(sensor);
  const std::vector<OldLease> found = old_leases_of(alone, context.campus, context.namesakes);
  if (found.empty()) return std::nullopt;
  const OldLease& old = found.front();
  bool is_touched = false;
  context.namesakes.for_all(sensor, [&](SensorId id) {
    const Lease* const last = last_holder_of(id);
    is_touched |= context.frontiers.leased(id) || (last != nullptr && last->incarnation > old.incarnation) ||
                  (was_ever_leased(id) && spoken_end(id, context.frontiers) > old.rows.end());
  });
  if (is_touched) return std::nullopt;
  context.frontiers.pass_on_holes(alone, false);
  return old.closed_below;
}

}  // namespace grove
