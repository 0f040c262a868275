// The status goes by runs of sensors. These tests compare it with a look at each sensor.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "model/campus/alike_sensors.h"
#include "nodes/api/sensor_health.h"
#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::sensor_range;

SensorState state_alone(SensorId id, const Ledger& ledger) {
  SensorState state{ledger.frontier(id), ledger.frontier(id), ledger.expected(id), ledger.leased(id)};
  std::vector<Round> waits;
  for (const Leases::ByToken* some : {&ledger.leases().off_track(), &ledger.leases().active()}) {
    for (const auto& [token, lease] : *some) {
      if (!lease.binding || !lease.sensors.contains(id)) continue;
      if (lease.seating && lease.seating->seats.find(id)->rounds.end <= ledger.closed_below(lease)) continue;
      waits.push_back(ledger.closed_below(lease));
      state.lateness = lease.seal.lateness;
      state.incarnation = lease.incarnation;
    }
  }
  for (const auto& [key, account] : ledger.seats().accounts()) {
    if (const Seat* const seat = account.offer ? account.offer->seats.find(id) : nullptr)
      waits.push_back(seat->rounds.first);
  }
  if (waits.empty()) return state;
  state.closed_below = std::ranges::min(waits);
  state.bound = state.expected = true;
  return state;
}

TEST(SensorStates, AreThoseOfEachSensorAloneThroughAHandover) {
  testing::LedgerRig rig;
  std::set<std::vector<bool>> seen_bonds;
  rig.on_commit = [&](const Command&) {
    const SensorStates states = sensor_states(rig.ledger);
    ASSERT_EQ(states.size(), rig.ledger.campus()->sensors.size());
    std::vector<bool> bonds;
    for (SensorId id = 0; id < states.size(); ++id) {
      EXPECT_EQ(states[id], state_alone(id, rig.ledger)) << "sensor " << id;
      bonds.push_back(states[id].bound);
    }
    seen_bonds.insert(bonds);
  };
  rig.report(rig.claim(1, 4, 5, /*binding=*/true), {0, 3});
  rig.claim(2, 5, 6);
  testing::PlainJournal giver(rig, 10, 0);
  const testing::Holder given = giver.serve(11, sensor_range(0, 4));
  rig.report(given, {0, 9});
  rig.supplement(given, 0, {2, true, second});
  giver.want(testing::sensor_set({0, 3})).end_seats(11, 5, 1).end_seats(11, 7, 2).tell();
  testing::PlainJournal taker(rig, 20, 0);
  taker.want(sensor_range(1, 3)).tell();
  rig.supplement(given, 0, {6, true, second});
  taker.adopt(21).tell();
  rig.move(5, 1);
  rig.supplement(given, 0, {8, true, second});
  rig.commit(rig.ledger.retirement_of(sensor_range(0, 1)));
  EXPECT_GE(seen_bonds.size(), 4U);
}

auto figures_of(const SensorHealth& health, SensorId sensor_count) {
  std::vector<std::tuple<std::optional<Micros>, std::optional<Micros>, Micros>> records;
  records.reserve(sensor_count);
  for (SensorId id = 0; id < sensor_count; ++id)
    records.emplace_back(health.records[id].heard_at, health.records[id].usual_gap,
                         health.records[id].moved_at);
  std::vector<std::pair<SegmentId, std::size_t>> absences;
  absences.reserve(health.absences.size());
  for (const Absence& absence : health.absences) absences.emplace_back(absence.segment, absence.sensors);
  return std::tuple(records, absences, health.silent, health.expected_count, health.campus.sensors,
                    health.campus.silent, health.campus.age, health.campus.span, health.uneven.size());
}

TEST(SensorHealth, FindsByRunsWhatItFindsForEachSensorAlone) {
  testing::LedgerRig rig;
  const testing::Holder holder = rig.claim(1, 0, 4);
  rig.claim(2, 4, 6);
  const Campus& campus = *rig.ledger.campus();
  View view;
  view.timeline = std::make_shared<Timeline>(
      Timeline{rig.ledger.campus(), {0}, rig.ledger.clock().origin_unix, rig.ledger.clock().period});
  std::vector<SensorId> every_end(campus.sensors.size());
  std::iota(every_end.begin(), every_end.end(), 1);
  Activity activity;
  std::mt19937 random(1);
  std::set<std::size_t> silent_counts;
  for (Round round = 0; round < 300; ++round) {
    activity.begin_entry(rig.now += static_cast<Micros>(random() % 9) * second, rig.ledger);
    rig.report(holder, {round, round + 1});
    view.present_end = rig.ledger.present();
    // In each stretch of rounds, one sensor has no readings at all.
    for (SensorId id = 0; id < 4; ++id) {
      if (id != round / 30 % 5 && random() % 8 != 0) activity.on_partial(testing::reading_of(id, round));
    }
    const SensorStates states = sensor_states(rig.ledger);
    const SensorHealth by_runs(view, ends_of_alike_sensors(campus), states, activity, rig.now, {});
    const SensorHealth alone(view, every_end, states, activity, rig.now, {});
    ASSERT_EQ(figures_of(by_runs, states.size()), figures_of(alone, states.size())) << "round " << round;
    silent_counts.insert(by_runs.silent.size());
  }
  EXPECT_GE(silent_counts.size(), 3U);
}

}  // namespace
}  // namespace grove
