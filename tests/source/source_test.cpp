#include "protocol/source/source.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using enum Verdict;

constexpr Round window = 100;

Grant grant(LeaseState state, Round frontier, std::vector<RoundRange> late_rounds = {}) {
  return {state, frontier, std::move(late_rounds), {{2, 0, 100, 0}}};
}

RowCoder fresh_decoder() {
  RowLayout layout;
  layout.add_sensors(2, 100);
  return RowCoder(layout);
}

// A source of two sensors, connected to the first of two relays and waiting for its Welcome.
struct SourceTest : ::testing::Test {
  SourceTest() { connect(); }
  void connect() {
    pass();
    connection = testing::RecordingTransport::first_dial + transport.dialled.size() - 1;
    source.on_connected(connection, transport.dialled.back(), now);
    pass();
  }
  void pass(Micros time = 25 * millisecond) {
    source.poll(now += time);
    for (const Hello& hello : transport.take<Hello>(connection)) hellos.push_back(hello);
  }
  template <class Message>
  void hear(const Message& message) {
    source.on_bytes(connection, testing::frame(message), now);
    pass();
  }
  void welcome(const Grant& answer) {
    decoder = fresh_decoder();
    hear(Welcome{hellos.back().serial, 0, window, answer.frontier + window, answer});
  }
  void submit(std::initializer_list<Round> rounds) {
    for (const Round round : rounds) {
      ASSERT_EQ(source.submit(round, row), std::nullopt);
      submitted.push_back(round);
    }
  }
  void record(const VerdictRun& run) {
    for (const Round round : submitted) {
      if (round < run.rounds.first || round >= run.rounds.end) continue;
      for (auto sensor = run.first_sensor; sensor < run.end_sensor; ++sensor)
        verdicts[sensor].push_back(run.verdict);
    }
  }
  std::vector<RoundRange> sent_rounds() {
    std::vector<RoundRange> rounds;
    for (const Bytes& body : transport.take(connection, MessageType::coded_readings)) {
      ByteReader in(body);
      in.number();
      Readings readings;
      decode_coded_readings(in, decoder, readings);
      EXPECT_THAT(std::vector(readings.rows.data(), readings.rows.data() + 2), ElementsAre(row[0], row[1]));
      rounds.push_back(readings.rounds);
    }
    return rounds;
  }

  const std::vector<std::uint64_t> row{1, 100};
  RowCoder decoder = fresh_decoder();
  Micros now = 0;
  ConnectionId connection = 0;
  std::vector<Hello> hellos;
  std::vector<Round> submitted;
  std::array<std::vector<Verdict>, 2> verdicts;
  testing::RecordingTransport transport;
  Source source{{.relays = {{Peer::Role::relay, "home"}, {Peer::Role::relay, "spare"}},
                 .mbps = 1000,
                 .sensors = {{0, 0, 100}, {1, 0, 100}},
                 .token = 1},
                transport,
                [this](const VerdictRun& run) { record(run); }};
};

TEST_F(SourceTest, KeepsItsReadingsWhileItsRelayIsOfAnotherRelease) {
  submit({0, 1});
  hear(WrongVersion{"of another release"});
  EXPECT_FALSE(source.stopped());
  EXPECT_THAT(verdicts[0], IsEmpty());
  connect();
  welcome(grant(LeaseState::active, 0));
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{0, 2}));
}

TEST_F(SourceTest, TellsOfRefusalsOnlyAfterAWelcomeAndNotTooOften) {
  const auto told_within = [&](Micros time) {
    source.poll(now += time);
    return transport.take(connection, MessageType::refusing).size();
  };
  source.decline(0);
  EXPECT_EQ(told_within(millisecond), 0);
  welcome(grant(LeaseState::active, 0));
  EXPECT_EQ(told_within(millisecond), 1);
  source.decline(1);
  EXPECT_EQ(told_within(second), 0);
  EXPECT_EQ(told_within(second), 1);
  EXPECT_EQ(told_within(2 * second), 0);
}

TEST_F(SourceTest, SettlesEachReadingByItsRoundAndItsSensorsStart) {
  submit({0, 1, 2, 3});
  welcome({LeaseState::active, 2, {{0, 1}}, {{1, 0, 100, 2}, {1, 0, 100, 3}}});
  hear(Progress{4, window});
  EXPECT_THAT(verdicts[0], ElementsAre(late, already_reported, saved, saved));
  EXPECT_THAT(verdicts[1], ElementsAre(late, already_reported, already_reported, saved));
}

TEST_F(SourceTest, ClaimsNothingOfRoundsWhoseRefusalsTheLogHasForgotten) {
  submit({0, 1, 2, 3, 4});
  welcome(grant(LeaseState::active, 5, {{2, 2}, {3, 4}}));
  EXPECT_THAT(verdicts[0], ElementsAre(expired, expired, saved, late, saved));
}

TEST(RestartableSource, TellsOfRefusedRoundsBeforeAnyFramePassesThem) {
  testing::RecordingTransport transport;
  Source source({.relays = {{Peer::Role::relay, "home"}},
                 .mbps = 1000,
                 .sensors = {{0, 0, 100}, {1, 0, 100}},
                 .token = 1,
                 .may_restart = true,
                 .max_buffer_bytes = 2000,
                 .bytes_per_round = 1000},
                transport, [](const VerdictRun&) {});
  constexpr ConnectionId connection = testing::RecordingTransport::first_dial;
  Micros now = 0;
  const auto hear = [&](const auto& message) {
    source.on_bytes(connection, testing::frame(message), now);
    source.poll(now += 25 * millisecond);
  };
  source.poll(now);
  source.on_connected(connection, transport.dialled.back(), now);
  source.poll(now);
  const std::vector<std::uint64_t> row{1, 100};
  for (Round round = 0; round < 5; ++round)
    ASSERT_EQ(source.submit(round, row), round < 2 ? std::nullopt : std::optional(overloaded));
  hear(Welcome{transport.take<Hello>(connection).at(0).serial, 0, window, window,
               grant(LeaseState::active, 0)});
  hear(Progress{2, window});
  EXPECT_THAT(transport.take(connection, MessageType::readings), IsEmpty());
  const Hello hello = transport.take<Hello>(connection).at(0);
  EXPECT_EQ(hello.attach.offered.first, 5);
  EXPECT_TRUE(hello.dating.value_or(Dating{}).has_declined);
}

TEST_F(SourceTest, ResendsThroughAnotherRelayFromWhereTheLogSaysItStands) {
  submit({0, 1, 2});
  welcome(grant(LeaseState::active, 0));
  source.on_closed(connection, now);
  connect();
  EXPECT_EQ(transport.dialled.back().name, "spare");
  EXPECT_TRUE(hellos.back().attach.resuming);
  EXPECT_THAT(verdicts[0], IsEmpty());

  welcome(grant(LeaseState::active, 2));
  EXPECT_THAT(verdicts[0], ElementsAre(saved, saved));
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{2, 3}));
}

TEST_F(SourceTest, AFenceRefusesOnlyWhatWasNotCommitted) {
  submit({0, 1});
  welcome(grant(LeaseState::fenced, 1));
  EXPECT_THAT(verdicts[0], ElementsAre(saved, fenced));
  EXPECT_EQ(source.submit(2, row), fenced);
}

TEST_F(SourceTest, ARoundSubmittedBetweenALapseAndAFenceIsLate) {
  welcome(grant(LeaseState::lapsed, 500, {{100, 500}}));
  submit({200});
  welcome(grant(LeaseState::fenced, 100));
  EXPECT_THAT(verdicts[0], ElementsAre(late));
}

TEST_F(SourceTest, AForgottenLeaseLeavesVerdictsUnknown) {
  submit({0});
  welcome({LeaseState::forgotten});
  EXPECT_THAT(verdicts[0], ElementsAre(expired));
}

TEST_F(SourceTest, SendsNoFurtherThanItsCredit) {
  welcome(grant(LeaseState::active, 0));
  hear(Progress{0, 2});
  submit({0, 1, 2, 3});
  pass();
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{0, 2}));
}

TEST_F(SourceTest, SkipsALongGapWithOneHelloButNotPastTheHorizon) {
  welcome(grant(LeaseState::active, 0));
  EXPECT_EQ(source.submit(horizon_rounds + 1'000'000, row), beyond_horizon);
  submit({1'000'000});
  pass();
  EXPECT_EQ(hellos.back().attach.offered, (RoundRange{1'000'000, 1'000'001}));
  EXPECT_THAT(sent_rounds(), IsEmpty());
}

TEST_F(SourceTest, SendsItsPresentRoundBeforeABacklogThatOthersHavePassed) {
  for (Round round = 0; round <= 300; ++round) submit({round});
  source.on_bytes(connection,
                  testing::frame(Welcome{hellos.back().serial, 0, window, 390, grant(LeaseState::active, 0)}),
                  now);
  hear(Progress{0, 390, LiveProgress{0, window, 290}});
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{300, 301}, RoundRange{0, window / 2 + 1}));

  hear(Progress{0, 390, LiveProgress{301, window, 0}});
  EXPECT_THAT(verdicts[0], IsEmpty());
  hear(Progress{10, 390, LiveProgress{291, window, 0}});
  EXPECT_THAT(verdicts[0], SizeIs(10));
}

TEST_F(SourceTest, SendsWhatItLeaptOverWhileItWaitsToMoveHome) {
  for (Round round = 0; round <= 300; ++round) submit({round});
  Grant away = grant(LeaseState::active, 0);
  away.home = 1;
  source.on_bytes(connection, testing::frame(Welcome{hellos.back().serial, 0, window, 390, away}), now);
  hear(Progress{0, 390, LiveProgress{0, window, 290}});
  ASSERT_THAT(sent_rounds(), SizeIs(2));

  source.on_connected(connection + 1, transport.dialled.at(1), now);
  submit({301});
  hear(Progress{10, 390, LiveProgress{291, window, 0}});
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{window / 2 + 1, window / 2 + 11}));
}

TEST_F(SourceTest, EndsItsFramesOnTheStrideUnlessTheRestHasLingered) {
  welcome(grant(LeaseState::active, 0));
  hear(Progress{0, window, LiveProgress{0, window, 0}, Framing{4, 60}});
  submit({0, 1, 2, 3, 4, 5});
  pass();
  pass();
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{0, 4}));
  pass(40 * millisecond);
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{4, 6}));
}

TEST_F(SourceTest, LeapsAgainBeforeItHasFilledItsHole) {
  for (Round round = 0; round <= 300; ++round) submit({round});
  source.on_bytes(connection,
                  testing::frame(Welcome{hellos.back().serial, 0, window, 390, grant(LeaseState::active, 0)}),
                  now);
  hear(Progress{0, 390, LiveProgress{0, window, 290}});
  ASSERT_THAT(sent_rounds(), SizeIs(2));

  for (Round round = 301; round <= 600; ++round) submit({round});
  hear(Progress{0, 690, LiveProgress{0, window, 590}});
  EXPECT_THAT(sent_rounds(), ElementsAre(RoundRange{600, 601}));
}

TEST_F(SourceTest, SendsAtOnceIfEverybodyWasIdle) {
  welcome(grant(LeaseState::active, 0));
  pass(2 * second);
  submit({0});
  pass();
  EXPECT_THAT(sent_rounds(), SizeIs(1));
}

TEST_F(SourceTest, SaysGoodbyeOnlyOnceEverythingHasItsVerdict) {
  submit({0});
  source.say_goodbye();
  welcome(grant(LeaseState::active, 0));
  EXPECT_FALSE(hellos.back().attach.goodbye);
  hear(Progress{1, window});
  EXPECT_TRUE(hellos.back().attach.goodbye);

  welcome(grant(LeaseState::released, 1));
  EXPECT_TRUE(source.stopped());
  EXPECT_EQ(source.stop_reason(), std::nullopt);
}

TEST_F(SourceTest, LeavesARelayThatSavesWhatWasNeverSent) {
  welcome(grant(LeaseState::active, 0));
  submit({0});
  hear(Progress{1, window});
  EXPECT_THAT(transport.closed, ElementsAre(connection));
  EXPECT_THAT(verdicts[0], IsEmpty());
}

TEST_F(SourceTest, LeavesARelayWhoseGrantHasNoSensors) {
  welcome({LeaseState::active});
  EXPECT_THAT(transport.closed, ElementsAre(connection));
}

TEST_F(SourceTest, LeavesARelayWhoseGrantWouldGiveTwoVerdicts) {
  submit({1, 5});
  welcome(grant(LeaseState::active, 9, {{4, 6}, {0, 2}}));
  EXPECT_THAT(transport.closed, ElementsAre(connection));
  EXPECT_THAT(verdicts[0], IsEmpty());
}

TEST_F(SourceTest, AValueOutOfRangeIsNeverPacked) {
  EXPECT_THROW(source.submit(0, std::vector<std::uint64_t>{101, 0}), std::invalid_argument);
  EXPECT_THROW(source.submit(0, std::vector<std::uint64_t>{0, no_reading - 1}), std::invalid_argument);
  EXPECT_TRUE(source.settled());
}

}  // namespace
}  // namespace grove
