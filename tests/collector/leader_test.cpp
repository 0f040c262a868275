#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/collector/orders.h"
#include "protocol/seats/sensors_digest.h"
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
  explicit LeaderTest(std::shared_ptr<const Campus> campus = testing::six_sensors())
      : rig(std::move(campus)) {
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

// The lease of `most` is binding, its seal trails at round 0, and a seal of round 1 is to ride with rows 0
// and 1.
struct LeaderWithRiderTest : LeaderTest {
  LeaderWithRiderTest() {
    const Attach attach{token, false, false, most, sensors_digest(*ledger.campus(), most)};
    hear(testing::frame(Request{{relay}, 0, attach, {}, true}));
    incarnations[token] = rig.transport.take<Reply>(relay).at(0).grant.incarnation;
    hear(testing::frame(SupplementRequest{{relay}, trailing}));
    rig.transport.take<SupplementReply>(relay);
    report(most, {0, 1});
    rig.transport.take<Ack>(relay);
  }
  Bytes rider(Round sealed_below = 1) const {
    return testing::frame(SupplementRequest{{relay}, trailing, Ride{2, sealed_below}, {7}});
  }
  Round sealed_below() const { return ledger.leases().find(token)->seal.below; }

  const SensorId token = most.end_id();
  const Supplement trailing{.token = token, .seal = {0, true}};
};

TEST_F(LeaderWithRiderTest, ASealWaitsForItsRowsAndSharesTheirEntry) {
  hear(rider());
  pass(100 * millisecond);
  EXPECT_EQ(sealed_below(), 0);
  EXPECT_THAT(rig.transport.take<SupplementReply>(relay), IsEmpty());

  commits = false;
  report(most, {1, 2});
  rig.commit_one();
  EXPECT_EQ(sealed_below(), 1);
  pass(2 * millisecond);
  EXPECT_THAT(rig.transport.take<Ack>(relay), SizeIs(1));
  const SupplementReply reply = rig.transport.take<SupplementReply>(relay).at(0);
  EXPECT_EQ(reply.answer.state.seal.below, 1);
  EXPECT_EQ(reply.way, Way{7});
}

TEST_F(LeaderWithRiderTest, ASealWhoseRowsDoNotComeIsAnsweredAndComesToNothing) {
  hear(rider());
  pass(rider_patience);
  EXPECT_EQ(rig.transport.take<SupplementReply>(relay).at(0).answer.state.seal.below, 0);
  report(most, {1, 2});
  EXPECT_EQ(sealed_below(), 0);
}

TEST_F(LeaderWithRiderTest, AnEnquiryIsAnsweredOnlyWithTheAck) {
  commits = false;
  hear(rider(0));
  report(most, {1, 2});
  EXPECT_THAT(rig.transport.take<SupplementReply>(relay), IsEmpty());
  rig.commit_one();
  pass(2 * millisecond);
  EXPECT_THAT(rig.transport.take<Ack>(relay), SizeIs(1));
  EXPECT_THAT(rig.transport.take<SupplementReply>(relay), SizeIs(1));
}

struct LeaderWithRetentionTest : LeaderTest {
  LeaderWithRetentionTest() : LeaderTest(with_retention(*testing::six_sensors())) {}
  static std::shared_ptr<const Campus> with_retention(Campus campus) {
    campus.retention = second;
    return std::make_shared<const Campus>(std::move(campus));
  }
};

TEST_F(LeaderWithRetentionTest, ALeaseThatARequestsOwnEntryForgetsGivesNoRoundToThatRun) {
  report(most, {0, 5});
  Request asking{
      {relay}, 0, {most.end_id(), true, true, most, sensors_digest(*ledger.campus(), most), {5, 5}}};
  hear(testing::frame(asking));
  pass(2 * second);
  ASSERT_EQ(rig.transport.take<Reply>(relay).at(0).grant.state, LeaseState::released);

  rig.time += second * 48 * 3600;
  asking.attach.goodbye = false;
  asking.attach.offered = {};
  asking.dating.run = 7;
  hear(testing::frame(asking));
  const Reply reply = rig.transport.take<Reply>(relay).at(0);
  ASSERT_EQ(ledger.leases().find(most.end_id()), nullptr);
  ASSERT_EQ(reply.grant.frontier, 5);
  EXPECT_EQ(run_that_passed(reply.stints, 4), RunId{0});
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

TEST_F(LeaderTest, ARepeatedPartialIsRefusedAndDisturbsNothingElse) {
  report(most, {0, 1});
  EXPECT_FALSE(rig.transport.take<Ack>(relay).at(0).refusals);
  report(most, {0, 2});
  const Refusal refusal = rig.transport.take<Ack>(relay).at(0).refusals.value().at(0);
  EXPECT_EQ(refusal.partial, 1);
  EXPECT_GE(refusal.rounds.first_missing(), 2);
  EXPECT_EQ(ledger.frontier(0), 1);
  EXPECT_THAT(rig.transport.take<Survey>(relay), IsEmpty());
}

TEST_F(LeaderTest, ALogThatFallsBehindIsOverloadAndStillGrantsLeases) {
  report(most, {0, 1});
  commits = false;
  Round next = 1;
  for (int entry = 0; entry < 14; ++entry) {
    Bytes frames;
    for (int count = 0; count < 700; ++count, next += max_partial_rounds) {
      Bytes body;
      ByteWriter out(body);
      encode(out, Route{});
      encoder.encode(out, testing::uniform_partial(most, {next, next + max_partial_rounds},
                                                   incarnations[most.end_id()]));
      std::ranges::copy(testing::frame(MessageType::partial, body), std::back_inserter(frames));
    }
    hear(frames);
    if (entry == 6) hear(request(few));
    rig.commit_one();
    pass(250 * millisecond);
  }
  ASSERT_LT(ledger.frontier(0), next);
  EXPECT_TRUE(rig.transport.take<Credit>(relay).back().is_loaded);
  EXPECT_THAT(rig.transport.take<Reply>(relay), SizeIs(1));
  EXPECT_THAT(rig.transport.take<Survey>(relay), IsEmpty());
}

TEST(Allowance, LastsASecondAtAHundredRoundsASecondOfManySeries) {
  Campus campus;
  while (campus.series.size() < 200'000) campus.series.push_back({});
  EXPECT_GE(window_limits(campus, series_runs(campus)).usual, 100);
}

TEST(Allowance, WeighsBands) {
  Campus campus = *testing::six_sensors();
  campus.metrics[0].band_edges.resize(63);
  for (SensorId id = 6; id < 1000; ++id) {
    campus.sensors.push_back({.series = static_cast<SeriesId>(campus.series.size())});
    campus.series.push_back({});
    campus.segments[0].sensors.push_back(id);
  }
  EXPECT_LT(std::size_t{window_limits(campus, series_runs(campus)).most} * 1000 * 64 * sizeof(std::uint32_t),
            200'000'000);
}

TEST(Orders, GiveALargeSiteAmongManySmallOnesALargeShare) {
  std::string relays;
  std::string links;
  std::string segments;
  for (int site = 0; site < 200; ++site) {
    const std::string name = '"' + std::to_string(site) + "r\"";
    const std::string comma = site == 0 ? "" : ",";
    relays += comma + name;
    links += fmt::format(R"({}{{"a": {}, "b": "c", "mbps": 100}})", comma, name);
    segments += fmt::format(
        R"({0}{{"name": "s{1}", "relays": [{2}], "mbps": 100, "sensors": [{{"name": "x{1}", "metric": "{3}"}}]}})",
        comma, site, name, site == 0 ? "wide" : "t");
  }
  Campus campus =
      parse_campus(fmt::format(R"({{"collector": "c", "relays": [{}], "links": [{}], "segments": [{}],
    "metrics": [{{"name": "wide", "min": 0, "max": 9, "resolution": 1}},
                {{"name": "t", "min": 0, "max": 9, "resolution": 1}}]}})",
                               relays, links, segments));
  const Plan plan = make_plan(campus, stated_rates(campus));
  campus.metrics[0].band_edges.resize(1000);
  const std::vector<Orders> orders = orders_for(campus, series_runs(campus), stated_rates(campus), plan);
  EXPECT_LE(orders[1].parent_links, 8);
  EXPECT_EQ(orders[2].parent_links, 200);
}

TEST_F(LeaderTest, DecodesNoEditThatItHasProposedInItsStoredForm) {
  auto next = std::make_shared<Campus>(*ledger.campus());
  ++next->version;
  rig.collector.propose_campus(next, {}, 0, {},
                               std::make_shared<PreparedCampus>(next, encode_numbered(*next)));
  pass(100 * millisecond);
  EXPECT_EQ(ledger.campus(), next);
  testing::CollectorRig copy(testing::six_sensors());
  copy.collector.restore(9, rig.collector.checkpoint());
  EXPECT_EQ(encode_numbered(*copy.collector.ledger().campus()), encode_numbered(*next));
}

TEST_F(LeaderTest, AnEditOfALargeCampusBeginsAnEntryThoughARowHasComeWithIt) {
  report(most, {0, 1});
  commits = false;
  const auto next = std::make_shared<Campus>(apply_edit(*ledger.campus(), parse_campus(R"({
    "name": "six", "grace_s": 10, "collector": "collector", "relays": ["r"],
    "metrics": [{"name": "t", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "collector", "mbps": 1000}],
    "segments": [
      {"name": "a", "relays": ["r"], "mbps": 10, "sensors": [{"name": "a", "metric": "t", "count": 4}]},
      {"name": "b", "relays": ["r"], "mbps": 10, "sensors": [{"name": "b", "metric": "t", "count": 2}]},
      {"name": "c", "relays": ["r"], "mbps": 10, "sensors": [{"name": "c", "metric": "t", "count": 50000}]}]})")));
  rig.collector.propose_campus(next);
  report(most, {1, 2});
  ASSERT_THAT(rig.proposed, SizeIs(2));
  EXPECT_EQ(campus_at_head_of(rig.proposed[0]), "");
  EXPECT_EQ(campus_at_head_of(rig.proposed[1]), encode_numbered(*next));
  rig.commit();
  EXPECT_EQ(ledger.frontier(0), 2);
  EXPECT_EQ(ledger.campus()->version, 2);
}

TEST_F(LeaderTest, ADraftOfACheckpointIsNotChangedByLaterEntries) {
  report(most, {0, 1});
  const Bytes expected = rig.collector.checkpoint();
  const std::function<Bytes()> finish = rig.collector.draft_checkpoint();
  rig.time += 5 * second;
  report(most, {1, 2});
  report(few, {0, 2});
  EXPECT_NE(rig.collector.checkpoint(), expected);
  EXPECT_EQ(finish(), expected);
}

TEST_F(LeaderTest, ACheckpointKeepsTheTagsThatEditsHaveOverwritten) {
  for (const char* tenant : {"acme", "beta"}) {
    auto next = std::make_shared<Campus>(*ledger.campus());
    ++next->version;
    next->segments[0].tags["tenant"] = tenant;
    rig.collector.propose_campus(next);
    pass(100 * millisecond);
  }
  testing::CollectorRig copy(testing::six_sensors());
  copy.collector.restore(9, rig.collector.checkpoint());
  const auto tenant_in = [&](std::uint32_t version) {
    return copy.collector.tag_history()->value_in(version, *ledger.campus(), 0, "tenant");
  };
  EXPECT_THAT((std::array{tenant_in(1), tenant_in(2), tenant_in(3)}),
              ::testing::ElementsAre("", "acme", "beta"));
  for (const TagHistory::Change& change : copy.collector.tag_history()->changes_of("tenant"))
    EXPECT_EQ(sensor_range(change.first, change.end), most);
}

struct TakeoverTest : LeaderTest {
  void ask(std::uint64_t token, RunId run, bool goodbye = false, std::uint64_t challenge = 0) {
    const Campus& campus = *ledger.campus();
    hear(testing::frame(Request{.ticket = {relay},
                                .segment = campus.sensors[0].segment,
                                .attach = {token, goodbye, goodbye, most, sensors_digest(campus, most)},
                                .binding = is_binding,
                                .dating = {.run = run},
                                .challenge = challenge}));
  }
  void take_over(std::uint64_t token, RunId run) {
    ask(token, run);
    for (const Challenge& challenge : rig.transport.take<Challenge>(relay))
      ask(token, run, false, challenge.number);
  }
  const Lease* holder() const { return ledger.leases().active_holder_of(0); }

  bool is_binding = false;
};

TEST_F(TakeoverTest, TheGoodbyeOfADeadRunLeavesTheLiveOneItsLease) {
  is_binding = true;
  take_over(1, 10);
  take_over(1, 11);
  ask(1, 10, true);
  ASSERT_NE(holder(), nullptr);
  EXPECT_EQ(holder()->stints.run(), 11);
}

TEST_F(TakeoverTest, ASourceThatWasLastHeardBeforeTheHoldersGrantFencesNobody) {
  take_over(1, 0);
  ask(2, 0);
  const std::uint64_t answered_too_early = rig.transport.take<Challenge>(relay).at(0).number;
  take_over(3, 0);
  ask(2, 0, false, answered_too_early);
  EXPECT_EQ(holder()->token, 3);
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

// The same replica leads again in a later term. The relay has heard its survey, and has yet to echo.
struct NewLeaderTest : LeaderTest {
  void elect(std::uint64_t term) {
    report(few, {0, 1});
    report(most, {0, 2});
    rig.transport.take<Ack>(relay);
    rig.transport.take<Credit>(relay);
    rig.transport.take<Orders>(relay);
    rig.term = term;
    pass(20 * millisecond);
    ASSERT_THAT(rig.transport.take<Reset>(relay), SizeIs(1));
    survey = rig.transport.take<Survey>(relay).at(0);
    hear(testing::frame(ResetDone{}));
  }
  void echo(TreeId old_trees_end = 1) {
    hear(testing::frame(Echo{
        .epoch = survey.epoch, .members = RoundSet({relay, relay + 1}), .old_trees_end = old_trees_end}));
  }

  Survey survey;
};

TEST_F(NewLeaderTest, SavesPartialsAndGivesCreditBeforeItsSurveyEnds) {
  elect(2);
  EXPECT_TRUE(survey.members.contains(relay));
  hear(testing::frame(Mark{0, 2}));
  EXPECT_EQ(rig.transport.take<Credit>(relay).at(0).term, 2);
  report(few, {1, 2});
  EXPECT_EQ(rig.transport.take<Ack>(relay).at(0).partials, RoundSet({0, 1}));
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(NewLeaderTest, TellsAtOnceOnlyWhatBecameOfPartialsThatAnEarlierLeaderWasSent) {
  elect(2);
  const CoverRounds sent{testing::uniform_partial(most, {0, 3}, incarnations[most.end_id()]).cover,
                         RoundSet({0, 3})};
  hear(testing::frame(Inquiry{{relay, 0, 1}, collector_node, {sent}, false}));
  hear(testing::frame(Inquiry{{relay, 0, 2}, collector_node, {sent}, true}));
  const std::vector<Finding> findings = rig.transport.take<Finding>(relay);
  ASSERT_THAT(findings, SizeIs(1));
  EXPECT_EQ(findings[0].ticket.serial, 2);
  EXPECT_EQ(findings[0].held.at(0), RoundSet({0, 2}));
}

TEST_F(NewLeaderTest, NumbersItsTreesPastAllThatRelaysKnow) {
  elect(2);
  echo(2 * max_trees + 1);
  EXPECT_EQ(rig.transport.take<Orders>(relay).at(0).first_tree, 3 * max_trees);
}

TEST_F(NewLeaderTest, ResetsTheCampusIfTheIdsOfTreesAreUsedUp) {
  elect(2);
  echo(max_first_tree);
  pass(100 * millisecond);
  EXPECT_THAT(rig.transport.take<Orders>(relay), IsEmpty());
  EXPECT_TRUE(rig.transport.take<Survey>(relay).at(0).members.empty());
}

TEST_F(NewLeaderTest, RecallsALeaseOfAnEarlierLeaderBeforeItLapses) {
  answers_recalls = false;
  elect(2);
  echo();
  pass(2 * grace);
  EXPECT_EQ(ledger.final_below(), 1);
  hear(testing::frame(Recalled{relay, rig.transport.take<Recall>(relay).at(0).token}));
  pass(20 * millisecond);
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(NewLeaderTest, OfANewHistoryResetsTheCampus) {
  elect(first_term_of(1'800'000'000) + 1);
  EXPECT_TRUE(survey.members.empty());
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

// The few are a round behind. Grace is told that they have a relay of their own.
struct OutageTest : LeaderTest {
  static constexpr NodeId relay_of_the_few = 2;

  static std::shared_ptr<const Campus> with_two_relays() {
    return std::make_shared<const Campus>(parse_campus(R"({
      "name": "six", "grace_s": 10, "collector": "collector", "relays": ["r", "q"],
      "metrics": [{"name": "t", "min": 0, "max": 100, "resolution": 1}],
      "links": [{"a": "r", "b": "collector", "mbps": 1000}, {"a": "q", "b": "r", "mbps": 1000}],
      "segments": [
        {"name": "a", "relays": ["r"], "mbps": 10, "sensors": [{"name": "a", "metric": "t", "count": 4}]},
        {"name": "b", "relays": ["q"], "mbps": 10, "sensors": [{"name": "b", "metric": "t", "count": 2}]}]})"));
  }
  OutageTest() : LeaderTest(with_two_relays()) {
    report(few, {0, 1});
    report(most, {0, 2});
  }
  Micros overdue_at(Micros most_return, Micros few_return) {
    Grace judge(0);
    for (Micros time = 0; time < 4 * outage; time += second) {
      RoundSet reached;
      if (time >= most_return) reached.add({relay, relay + 1});
      if (time >= few_return) reached.add({relay_of_the_few, relay_of_the_few + 1});
      if (!judge.overdue(ledger, {}, reached, {}, time, time).expired.empty()) return time;
    }
    return never;
  }

  const Micros outage = ledger.campus()->outage;
};

TEST_F(OutageTest, ASourceWithoutAPathGetsTheOutageTimeAndThenAWholeGrace) {
  EXPECT_EQ(overdue_at(0, never), outage);
  EXPECT_EQ(overdue_at(0, outage / 2), outage / 2 + grace);
}

TEST_F(OutageTest, NoGraceRunsWhileMostAreCutOff) {
  EXPECT_EQ(overdue_at(never, never), never);
  EXPECT_EQ(overdue_at(never, 0), never);
  EXPECT_EQ(overdue_at(2 * outage, 2 * outage), 2 * outage + grace + second);
  EXPECT_EQ(overdue_at(2 * outage, never), 3 * outage - second);
}

TEST_F(LeaderTest, NoGraceRunsWhileMostAreCutOffFromTheirRelay) {
  report(few, {0, 1});
  report(most, {0, 2});
  pass(grace / 2);
  hear(testing::frame(SegmentNews{relay}));
  pass(3 * grace);
  hear(testing::frame(SegmentNews{
      relay,
      {{ledger.campus()->sensors[0].segment, static_cast<std::uint32_t>(ledger.campus()->sensors.size())}}}));
  pass(grace);
  EXPECT_EQ(ledger.final_below(), 1);
  pass(grace / 2);
  EXPECT_EQ(ledger.final_below(), 2);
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
