#include "nodes/api/sensor_states.h"

#include "model/campus/patterns.h"

namespace grove {
namespace {

// Rounds wait for these sensors, for a binding lease, an offer or a gateway that a restore awaits.
struct Bond {
  SensorRange sensors;
  Round closed_below = 0;
  // The rest is as in a SensorState, and only a lease has it.
  std::uint64_t incarnation = 0;
  Micros lateness = 0;
  bool is_kept_waiting = false;
};

// Calls visit(SensorRange, const Seat&) for neighbours that share one seat.
template <class Visit>
void for_each_run(const Seats& seats, Visit visit) {
  SensorRange run;
  const Seat* shared = nullptr;
  seats.for_each([&](SensorId id, const Seat& seat) {
    if (&seat != shared) {
      if (shared != nullptr) visit(run, *shared);
      shared = &seat;
      run.first = id;
    }
    run.end = id + 1;
  });
  if (shared != nullptr) visit(run, *shared);
}

void add_bonds_of(const Lease& lease, const Ledger& ledger, std::vector<Bond>& bonds) {
  const Round closed_below = ledger.closed_below(lease);
  if (!lease.seating) {
    for (const SensorRange sensors : lease.sensors.ranges())
      bonds.push_back({sensors, closed_below, lease.incarnation, lease.seal.lateness});
    return;
  }
  const SeatBook& seats = ledger.seats();
  const bool waits = seats.awaits_gateways() && seats.keeps_waiting(lease, ledger.seat_view());
  for_each_run(lease.seating->seats, [&](SensorRange sensors, const Seat& seat) {
    if (seat.rounds.end > closed_below)
      bonds.push_back({sensors, closed_below, lease.incarnation, lease.seal.lateness, waits});
  });
}

void add_bonds_of_unheard(const Ledger& ledger, std::vector<Bond>& bonds) {
  const SeatBook& seats = ledger.seats();
  if (seats.unheard().empty()) return;
  for (const auto& [segment, count] : gateway_counts(*ledger.campus())) {
    if (seats.has_heard_gateway_in(segment, ledger.seat_view())) continue;
    SensorSet unheard;
    for (const SensorId id : ledger.campus()->segments[segment].sensors) {
      if (seats.unheard().has(id)) unheard.append(id);
    }
    for (const SensorRange sensors : unheard.ranges()) bonds.push_back({sensors, ledger.final_below()});
  }
}

std::vector<Bond> bonds_in(const Ledger& ledger) {
  std::vector<Bond> bonds;
  for (const auto& [token, lease] : ledger.leases().off_track()) add_bonds_of(lease, ledger, bonds);
  // The lease that sends rows comes last, and so names the holder.
  ledger.leases().table().for_each_active([&](const Lease& lease, LeaseTable::Slot) {
    if (lease.binding) add_bonds_of(lease, ledger, bonds);
  });
  for (const auto& [key, account] : ledger.seats().accounts()) {
    if (!account.offer) continue;
    for_each_run(account.offer->seats, [&](SensorRange sensors, const Seat& seat) {
      bonds.push_back({sensors, seat.rounds.first});
    });
  }
  add_bonds_of_unheard(ledger, bonds);
  return bonds;
}

// One run for each cohort, cut again wherever a bond begins or ends.
SensorStates unbound_states(const Ledger& ledger, const std::vector<Bond>& bonds) {
  std::vector<SensorId> cuts{max_sensor_ids};
  for (const Bond& bond : bonds) cuts.insert(cuts.end(), {bond.sensors.first, bond.sensors.end});
  std::ranges::sort(cuts);
  SensorStates states;
  auto cut = cuts.begin();
  ledger.for_each_cohort([&](const Cohort& cohort) {
    const Round frontier = ledger.frontier(cohort);
    while (states.size() < cohort.sensors.end) {
      while (*cut <= states.size()) ++cut;
      states.append(std::min(*cut, cohort.sensors.end),
                    {frontier, frontier, cohort.place.expected, cohort.place.is_leased()});
    }
  });
  return states;
}

void bind(SensorState& state, const Bond& bond) {
  if (bond.incarnation != 0) {
    state.is_kept_waiting = bond.is_kept_waiting && (!state.bound || state.is_kept_waiting);
    state.lateness = bond.lateness;
    state.incarnation = bond.incarnation;
  }
  state.closed_below = state.bound ? std::min(state.closed_below, bond.closed_below) : bond.closed_below;
  state.bound = state.expected = true;
}

}  // namespace

SensorStates sensor_states(const Ledger& ledger) {
  const std::vector<Bond> bonds = bonds_in(ledger);
  SensorStates states = unbound_states(ledger, bonds);
  for (const Bond& bond : bonds) {
    for (SensorStates::Run& run : states.runs_in(bond.sensors)) bind(run.value, bond);
  }
  return states;
}

}  // namespace grove
