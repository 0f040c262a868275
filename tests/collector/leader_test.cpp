#include <gmock/gmock.h>

#include "protocol/ledger/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove {
namespace {

using ::testing::IsEmpty;
using testing::sensor_range;
using ::testing::SizeIs;

constexpr NodeId relay = 1;
constexpr Micros grace = 10 * second;
const SensorSet most = sensor_range(0, 4);
const SensorSet few = sensor_range(4, 6);

// A leader that has given its orders to the one relay, which the test plays.
struct LeaderTest : ::testing::Test {
  LeaderTest() {
    rig.term = 1;
    rig.collector.on_connected(relay, {Peer::Role::relay, "r"}, now);
    pass(20 * millisecond);
    hear(testing::frame(Echo{rig.transport.take<Survey>(relay).at(0).epoch, RoundSet({relay, relay + 1}),
                             RoundSet({relay, relay + 1})}));
  }
  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += 2 * millisecond) {
      if (commits) rig.commit();
      rig.collector.on_bytes(relay, testing::frame(Received{0}), now);
      for (const Recall& recall : answers_recalls ? rig.transport.take<Recall>(relay) : std::vector<Recall>())
        rig.collector.on_bytes(relay, testing::frame(Recalled{relay, recall.token}), now);
      rig.collector.poll(now);
    }
  }
  void hear(const Bytes& frame) {
    rig.collector.on_bytes(relay, frame, now);
    pass(10 * millisecond);
  }
  Bytes request(const SensorSet& sensors, RoundRange gap_ahead = {}) {
    const Campus& campus = *ledger.campus();
    const Attach attach{sensors.end_id(), false, false, sensors, sensors_digest(campus, sensors)};
    return testing::frame(Request{{relay}, campus.sensors[sensors.end_id() - 1].segment, attach, gap_ahead});
  }
  void report(const SensorSet& sensors, RoundRange rounds) {
    if (!incarnations.contains(sensors.end_id())) {
      hear(request(sensors));
      incarnations[sensors.end_id()] = rig.transport.take<Reply>(relay).at(0).grant.incarnation;
    }
    Bytes body;
    ByteWriter out(body);
    encode(out, Route{});
    encoder.encode(out, testing::uniform_partial(sensors, rounds, incarnations[sensors.end_id()]));
    hear(testing::frame(MessageType::partial, body));
  }

  Micros now = 0;
  bool commits = true;
  bool answers_recalls = true;
  PartialEncoder encoder;
  std::map<SensorId, std::uint64_t> incarnations;
  testing::CollectorRig rig;
  const Ledger& ledger = rig.collector.ledger();
};

TEST_F(LeaderTest, AnswersNothingBeforeItCommits) {
  report(most, {0, 1});
  ASSERT_THAT(rig.transport.take<Ack>(relay), SizeIs(1));
  commits = false;
  report(most, {1, 2});
  hear(request(few));
  EXPECT_THAT(rig.transport.take<Ack>(relay), IsEmpty());
  EXPECT_THAT(rig.transport.take<Reply>(relay), IsEmpty());

  commits = true;
  pass(10 * millisecond);
  EXPECT_EQ(rig.transport.take<Ack>(relay).at(0).partials, RoundSet({1, 2}));
  EXPECT_THAT(rig.transport.take<Reply>(relay), SizeIs(1));
}

TEST_F(LeaderTest, TakesPartialsInAnyOrderAndFinalizesNoRoundOverAHole) {
  report(most, {1, 2});
  report(few, {0, 2});
  EXPECT_THAT(rig.transport.take<Ack>(relay), SizeIs(2));
  EXPECT_EQ(ledger.final_below(), 0);
  report(most, {0, 1});
  EXPECT_EQ(rig.transport.take<Ack>(relay).at(0).partials, RoundSet({2, 3}));
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(LeaderTest, ARepeatedPartialIsNotAckedAndRestartsTheCampus) {
  report(most, {0, 1});
  report(most, {0, 1});
  EXPECT_EQ(rig.transport.take<Ack>(relay).back().partials, RoundSet({0, 1}));
  EXPECT_TRUE(rig.transport.take<Survey>(relay).at(0).members.empty());
}

TEST_F(LeaderTest, ALeaseLapsesOnlyOnceItsRelayHasLetGoOfIt) {
  answers_recalls = false;
  report(few, {0, 1});
  report(most, {0, 2});
  pass(2 * grace);
  EXPECT_EQ(ledger.final_below(), 1);
  hear(testing::frame(Recalled{relay, rig.transport.take<Recall>(relay).at(0).token}));
  pass(20 * millisecond);
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(LeaderTest, SpreadsVeryManyAttachesOverSeveralEntries) {
  constexpr std::size_t count = 50'000;
  const Bytes frame = request(few);
  for (std::size_t index = 0; index < count; ++index) rig.collector.on_bytes(relay, frame, now);
  pass(100 * millisecond);
  EXPECT_LT(rig.last_entry.commands.size(), count / 2);
  EXPECT_THAT(rig.transport.take<Reply>(relay), SizeIs(count));
}

TEST_F(LeaderTest, SkipsAGapAheadOnlyOnceTheReadingsBeforeItAreIn) {
  report(most, {0, 1});
  hear(request(most, {2, 5000}));
  EXPECT_TRUE(rig.transport.take<Reply>(relay).empty());
  EXPECT_EQ(ledger.frontier(0), 1);

  report(most, {1, 2});
  EXPECT_EQ(rig.transport.take<Reply>(relay).at(0).grant.frontier, 5000);
}

TEST_F(LeaderTest, WaitsAWholeGraceForTheFew) {
  report(few, {0, 1});
  report(most, {0, 1});
  report(most, {1, 2});
  pass(grace);
  EXPECT_EQ(ledger.final_below(), 1);
  pass(grace / 2);
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(LeaderTest, ASourceWithoutAPathGetsTheOutageTimeAndThenAWholeGrace) {
  report(few, {0, 1});
  report(most, {0, 2});
  const Micros outage = ledger.campus()->outage;
  const auto overdue_at = [&](Micros path_returns) {
    Grace judge(0);
    Micros time = 0;
    while (time < 2 * outage &&
           judge.overdue(ledger, {}, time < path_returns ? RoundSet() : RoundSet({relay, relay + 1}), time)
               .empty())
      time += second;
    return time;
  };
  EXPECT_EQ(overdue_at(never), outage);
  EXPECT_EQ(overdue_at(outage / 2), outage / 2 + grace);
}

TEST_F(LeaderTest, TheFewCloseNoRoundOnTheMost) {
  report(most, {0, 1});
  report(few, {0, 1});
  report(few, {1, 2});
  pass(3 * grace);
  EXPECT_EQ(ledger.final_below(), 1);
}

TEST_F(LeaderTest, ASourceThatIsFillingInItsRoundsKeepsItsGrace) {
  for (Round round = 0; round < 8; ++round) report(most, {round, round + 1});
  for (Round round = 0; round < 4; ++round) {
    report(few, {round, round + 1});
    pass(grace * 3 / 4);
  }
  EXPECT_EQ(ledger.final_below(), 4);
}

}  // namespace
}  // namespace grove
