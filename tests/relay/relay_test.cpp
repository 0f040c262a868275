#include "protocol/relay/relay.h"

#include <gmock/gmock.h>

#include "support/made_up_partials.h"
#include "support/partials.h"
#include "support/recording_transport.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using testing::sensor_range;
using ::testing::SizeIs;

// Neighbours' ids and their connections alike.
constexpr NodeId parent = 2;
constexpr NodeId left = 3;
constexpr NodeId right = 4;
constexpr ConnectionId source = 10;
constexpr Epoch epoch{1, 1};
constexpr std::uint32_t hold_ms = 50;
constexpr std::uint32_t life = 7;

Ack ack_of(std::uint64_t number) { return {RoundSet({number, number + 1})}; }

Ack refusal_of(std::uint64_t number, RoundRange rounds = {0, no_round}) {
  Ack ack = ack_of(number);
  ack.refusals = std::vector<Refusal>{{number, RoundSet(rounds)}};
  return ack;
}

// Relay 1, surveyed and waiting for its orders, with a segment of two sensors.
struct RelayTest : ::testing::Test {
  static RelayConfig config(double parent_mbps = 1000) {
    RelayConfig config{.id = 1, .segments = {{0, "bus", 1000, 2}}};
    for (const NodeId id : {parent, left, right})
      config.neighbours.push_back(
          {id, {Peer::Role::relay, std::to_string(id)}, id == parent ? parent_mbps : 1000});
    return config;
  }
  explicit RelayTest(double parent_mbps = 1000) : relay(config(parent_mbps), transport, life) {
    for (const Neighbour& neighbour : config().neighbours)
      relay.on_connected(neighbour.id, neighbour.peer, now);
    relay.on_connected(source, {Peer::Role::source, "bus"}, now);
    hear(parent, Survey{.epoch = epoch});
    for (const NodeId child : {left, right}) hear(child, Echo{epoch, RoundSet({child, child + 1})});
  }
  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += millisecond) {
      for (const NodeId neighbour : {parent, left, right})
        relay.on_bytes(neighbour, testing::frame(Received{0}), now);
      relay.poll(now);
    }
  }
  void hear(ConnectionId from, const Bytes& frame) {
    relay.on_bytes(from, frame, now);
    pass(5 * millisecond);
  }
  template <class Message>
  void hear(ConnectionId from, const Message& message) {
    hear(from, testing::frame(message));
  }
  void give_orders(std::vector<NodeId> children, NodeId new_parent = parent) {
    hear(parent, Orders{1,
                        {4, 64, 600},
                        {{1, new_parent, std::move(children), 1, hold_ms}},
                        0,
                        epoch,
                        {.serial = 1, .window = 64},
                        {},
                        parent_links});
  }
  // Each child speaks for the sensor of its own number.
  void hear_round(NodeId child, Round round, Route route = {}) { hear_round_of(child, child, round, route); }
  void hear_round_of(SensorId sensor, NodeId child, Round round, Route route = {}) {
    Bytes body;
    ByteWriter out(body);
    encode(out, route);
    encoders[child].encode(out,
                           testing::uniform_partial(sensor_range(sensor, sensor + 1), {round, round + 1}));
    hear(child, testing::frame(MessageType::partial, body));
    hear(child, Mark{0, round + 1});
  }
  std::vector<SensorSet> forwarded(ConnectionId to = parent) {
    std::vector<SensorSet> covers;
    for (const Bytes& body : transport.take(to, MessageType::partial)) {
      ByteReader in(body);
      Partial partial;
      last_route = decoded<Route>(in);
      decoders[to].decode(in, partial);
      covers.push_back(partial.cover->sensors);
    }
    return covers;
  }
  // Returns the generation of the source's readings.
  std::uint64_t attach() {
    give_orders({});
    hear(source, hello);
    const Ticket ticket = transport.take<Request>(parent).at(0).ticket;
    hear(parent, Reply{ticket, {}, {LeaseState::active, 0, {}, {{2, 0, 100}}, 1}});
    return transport.take<Welcome>(source).at(0).generation;
  }
  void hear_readings(std::uint64_t generation, RoundRange rounds) {
    Bytes body;
    ByteWriter out(body);
    encode_empty_readings(out, generation, rounds);
    out.raw(Bytes(2 * rounds.size()));
    hear(source, testing::frame(MessageType::readings, body));
  }

  Hello hello{.serial = 1, .attach = {.token = 1, .sensors = sensor_range(0, 2)}};
  Micros now = 0;
  std::uint32_t parent_links = 1;
  Route last_route;
  std::map<ConnectionId, PartialEncoder> encoders;
  std::map<ConnectionId, PartialDecoder> decoders;
  testing::RecordingTransport transport;
  Relay relay;
};

TEST_F(RelayTest, HoldsARoundForItsSiblingAndAcksBothOnlyAfterItsParent) {
  give_orders({left, right});
  hear_round(left, 0);
  EXPECT_THAT(forwarded(), IsEmpty());
  hear_round(right, 0);
  EXPECT_THAT(forwarded(), ElementsAre(sensor_range(left, right + 1)));
  EXPECT_THAT(transport.take<Ack>(left), IsEmpty());

  hear(parent, ack_of(0));
  for (const NodeId child : {left, right})
    EXPECT_EQ(transport.take<Ack>(child).at(0).partials, ack_of(0).partials);
}

SupplementRequest rider_from(NodeId child, Round rows_end) { return {{child}, {.token = 1}, Ride{rows_end}}; }

TEST_F(RelayTest, ARiderLeavesWithItsRowsAndItsAnswerTakesTheSameWayBack) {
  give_orders({left, right});
  hear_round(left, 0);
  // The control tree knows of no way to this relay.
  hear(left, rider_from(9, 1));
  EXPECT_THAT(transport.take<SupplementRequest>(parent), IsEmpty());
  hear_round(right, 0);
  const SupplementRequest request = transport.take<SupplementRequest>(parent).at(0);

  hear(parent, SupplementReply{request.ticket, {}, request.way});
  EXPECT_THAT(transport.take<SupplementReply>(left).at(0).way, IsEmpty());
  hear(parent, SupplementReply{request.ticket, {}, {1000}});
  EXPECT_THAT(transport.closed, IsEmpty());
}

TEST_F(RelayTest, ARiderTakesTheLinkOfItsRowsAndAnyOtherSupplementTheControlTree) {
  give_orders({left}, right);
  hear_round(left, 0);
  hear(left, rider_from(left, 1));
  hear(left, SupplementRequest{{left}, {.token = 1}});
  EXPECT_TRUE(transport.take<SupplementRequest>(right).at(0).ride);
  EXPECT_FALSE(transport.take<SupplementRequest>(parent).at(0).ride);
}

TEST_F(RelayTest, ARiderThatHasGoneInCirclesTakesTheControlTree) {
  give_orders({left}, right);
  SupplementRequest rider = rider_from(left, 1);
  rider.way.resize(1000);
  hear(left, rider);
  const SupplementRequest request = transport.take<SupplementRequest>(parent).at(0);
  EXPECT_FALSE(request.ride);
  EXPECT_THAT(request.way, IsEmpty());
}

TEST_F(RelayTest, RepeatsItsSourcesRiderOnceWithoutTheRideIfNoAnswerComes) {
  const std::uint64_t generation = attach();
  hear_readings(generation, {0, 1});
  hear(source, LateReadings{.generation = generation, .seal = {0, true}, .ride = Ride{1, 1}});
  EXPECT_EQ(transport.take<SupplementRequest>(parent).at(0).ride, (Ride{1, 1}));
  pass(3 * rider_answer_time);
  const std::vector<SupplementRequest> repeats = transport.take<SupplementRequest>(parent);
  ASSERT_THAT(repeats, SizeIs(1));
  EXPECT_FALSE(repeats[0].ride);
  EXPECT_EQ(repeats[0].supplement.seal.below, 0);
}

TEST_F(RelayTest, DozesOnlyWhileOneRoundWaitsAndOnlyForAMissingInput) {
  const auto dozes_for = [&] {
    transport.dozed_for = 0;
    pass(millisecond);
    return transport.dozed_for;
  };
  give_orders({left, right});
  EXPECT_EQ(dozes_for(), 0);
  hear_round(left, 0);
  EXPECT_EQ(dozes_for(), right);
  hear_round(right, 0);
  EXPECT_EQ(dozes_for(), 0);
  hear_round(right, 1);
  EXPECT_EQ(dozes_for(), left);
  hear_round(right, 2);
  EXPECT_EQ(dozes_for(), 0);
}

TEST_F(RelayTest, AStragglerFollowsOnItsOwnAndIsAckedOnItsOwn) {
  give_orders({left, right});
  hear_round(left, 0);
  pass(millisecond * 2 * hold_ms);
  hear_round(right, 0);
  EXPECT_THAT(forwarded(), ElementsAre(sensor_range(left, left + 1), sensor_range(right, right + 1)));

  hear(parent, ack_of(0));
  EXPECT_THAT(transport.take<Ack>(left), SizeIs(1));
  EXPECT_THAT(transport.take<Ack>(right), IsEmpty());
}

TEST_F(RelayTest, DataThatOvertakesItsOrdersWaitsForThem) {
  hear_round(left, 0);
  hear_round(right, 0);
  EXPECT_THAT(forwarded(), IsEmpty());
  give_orders({left, right});
  EXPECT_THAT(forwarded(), ElementsAre(sensor_range(left, right + 1)));
}

TEST_F(RelayTest, ANewParentGetsTheNewRoundsAndTheOldOneStillAcksItsOwn) {
  give_orders({left});
  hear_round(left, 0);
  give_orders({left}, right);
  hear_round(left, 1);
  EXPECT_THAT(forwarded(parent), SizeIs(1));
  EXPECT_THAT(forwarded(right), SizeIs(1));
  hear(right, ack_of(0));
  EXPECT_EQ(transport.take<Ack>(left).at(0).partials, ack_of(1).partials);
  hear(parent, ack_of(0));
  EXPECT_EQ(transport.take<Ack>(left).at(0).partials, ack_of(0).partials);
}

TEST_F(RelayTest, SendsAgainOnlyWhatALostParentDidNotBringToTheLog) {
  give_orders({left}, right);
  hear_round(left, 0);
  hear_round(left, 1);
  relay.on_closed(right, now);
  for (const NodeId neighbour : {parent, left})
    hear(neighbour, Survey{.epoch = {1, 2}, .since_orders = 1, .members = RoundSet({0, 5})});
  const Inquiry inquiry = transport.take<Inquiry>(parent).at(0);
  EXPECT_EQ(inquiry.items.at(0).rounds, RoundSet({0, 2}));
  give_orders({left});
  EXPECT_THAT(forwarded(), IsEmpty());

  hear(parent, Finding{inquiry.ticket, {RoundSet({0, 1})}});
  EXPECT_EQ(transport.take<Ack>(left).at(0).partials, ack_of(0).partials);
  EXPECT_THAT(forwarded(), SizeIs(1));
  hear(parent, ack_of(0));
  EXPECT_EQ(transport.take<Ack>(left).at(0).partials, ack_of(1).partials);
}

TEST_F(RelayTest, ARefusedPartialGoesAgainAloneAndThenEachOfItsPartsDoes) {
  give_orders({left, right});
  for (const NodeId child : {left, right}) hear_round(child, 0);
  ASSERT_THAT(forwarded(), SizeIs(1));
  hear(parent, refusal_of(0));
  EXPECT_THAT(forwarded(), ElementsAre(sensor_range(left, right + 1)));
  EXPECT_TRUE(last_route.alone);
  EXPECT_THAT(transport.take<Ack>(left), IsEmpty());

  hear(parent, refusal_of(1));
  for (const NodeId child : {left, right}) {
    EXPECT_EQ(transport.take<Ack>(child).at(0).refusals.value().at(0).rounds, RoundSet({0, 1}));
    hear_round(child, 0, {.alone = true});
  }
  EXPECT_THAT(forwarded(), ElementsAre(sensor_range(left, left + 1), sensor_range(right, right + 1)));
  hear(parent, ack_of(2));
  hear(parent, refusal_of(3));
  EXPECT_FALSE(transport.take<Ack>(left).at(0).refusals);
  EXPECT_TRUE(transport.take<Ack>(right).at(0).refusals);
  EXPECT_THAT(transport.take<Alarm>(parent), IsEmpty());
}

TEST_F(RelayTest, TwoCopiesThatMeetAreBothRefused) {
  give_orders({left, right});
  for (const NodeId child : {left, right}) hear_round_of(9, child, 0);
  EXPECT_THAT(forwarded(), IsEmpty());
  for (const NodeId child : {left, right}) EXPECT_TRUE(transport.take<Ack>(child).at(0).refusals);
  EXPECT_THAT(transport.take<Alarm>(parent), IsEmpty());
}

TEST_F(RelayTest, ASourceWhoseRoundIsRefusedHearsOnlyWhatANewGrantSays) {
  hear_readings(attach(), {0, 3});
  hear(parent, refusal_of(0, {1, 2}));
  EXPECT_THAT(transport.take<Request>(parent), IsEmpty());
  hear(parent, refusal_of(1));
  EXPECT_THAT(transport.take<Progress>(source), IsEmpty());
  EXPECT_THAT(transport.take<Request>(parent), SizeIs(1));
}

TEST_F(RelayTest, OverloadExplainsALongWaitForAnAckButNoEndlessOne) {
  give_orders({left});
  hear(parent, Credit{.serial = 2, .window = 64, .is_loaded = true});
  hear_round(left, 0);
  pass(30 * second);
  EXPECT_THAT(transport.take<Alarm>(parent), IsEmpty());
  pass(90 * second);
  EXPECT_EQ(transport.take<Alarm>(parent).at(0).cause, Alarm::Cause::stalled);
}

TEST_F(RelayTest, ImpossibleEarlyCreditClosesOnlyItsSender) {
  hear(left, Credit{2, no_round});
  give_orders({right});
  EXPECT_THAT(transport.closed, ElementsAre(left));
}

TEST_F(RelayTest, ACrowdHearsItsVerdictsWithALaterAckOrBeforeItWouldPing) {
  const std::uint64_t generation = attach();
  for (ConnectionId other = source + 1; other <= source + 16; ++other)
    relay.on_connected(other, {Peer::Role::source, "bus"}, now);
  const auto save = [&](Round round) {
    hear_readings(generation, {round, round + 1});
    hear(parent, ack_of(round));
    pass(15 * millisecond);
    return transport.take<Progress>(source);
  };
  EXPECT_THAT(save(0), SizeIs(1));
  EXPECT_THAT(save(1), IsEmpty());
  EXPECT_EQ(save(2).at(0).saved_below, 3);
  EXPECT_THAT(save(3), IsEmpty());
  pass(15 * millisecond);
  EXPECT_EQ(transport.take<Progress>(source).at(0).saved_below, 4);
}

TEST_F(RelayTest, ASourceHasItsWholeCreditBesideConnectionsThatSendNothingOnItsSegment) {
  RelayConfig more = config();
  more.segments.push_back({1, "thin", 0.0192, 100});
  relay.reconfigure(more, now);
  constexpr ConnectionId alone = 100;
  relay.on_connected(alone, {Peer::Role::source, "thin"}, now);
  for (ConnectionId other = source + 1; other <= source + 16; ++other)
    relay.on_connected(other, {Peer::Role::source, "bus"}, now);
  give_orders({});
  hear(alone, hello);
  hear(
      parent,
      Reply{transport.take<Request>(parent).at(0).ticket, {}, {LeaseState::active, 0, {}, {{2, 0, 100}}, 1}});
  EXPECT_EQ(transport.take<Welcome>(alone).at(0).credit_end, 64);
}

TEST_F(RelayTest, ACrowdOnAThinSegmentIsToldToSendFewFrames) {
  constexpr ConnectionId first = 100;
  constexpr std::uint32_t sources = 24;
  constexpr double mbps = 0.1;
  RelayConfig more = config();
  more.segments.push_back({1, "thin", mbps, 2 * sources});
  relay.reconfigure(more, now);
  give_orders({});
  for (ConnectionId id = first; id < first + sources; ++id) {
    relay.on_connected(id, {Peer::Role::source, "thin"}, now);
    hello.attach.token = id;
    hear(id, hello);
    hear(parent, Reply{transport.take<Request>(parent).at(0).ticket,
                       {},
                       {LeaseState::active, 0, {}, {{2, 0, 100}}, id}});
  }
  pass(second);
  double header_bits_per_us = 0;
  for (ConnectionId id = first; id < first + sources; ++id) {
    const Framing framing = transport.take<Progress>(id).at(0).framing.value();
    header_bits_per_us +=
        8.0 * static_cast<double>(Pacer::with_headers(1)) / static_cast<double>(framing.linger());
  }
  EXPECT_LT(header_bits_per_us, 0.6 * mbps);
}

TEST_F(RelayTest, ASourceHearsOfItsRoundsOnlyAfterTheAck) {
  hear_readings(attach(), {0, 3});
  EXPECT_THAT(forwarded(), SizeIs(1));
  EXPECT_THAT(transport.take<Progress>(source), IsEmpty());
  hear(parent, ack_of(0));
  EXPECT_EQ(transport.take<Progress>(source).at(0).saved_below, 3);
}

TEST_F(RelayTest, DropsReadingsOfAnotherGenerationAndClosesASourcePastItsWindow) {
  const std::uint64_t generation = attach();
  hear_readings(generation + 1, {0, 1});
  EXPECT_THAT(transport.closed, IsEmpty());
  hear_readings(generation, {0, 65});
  EXPECT_THAT(transport.closed, ElementsAre(source));
  EXPECT_THAT(forwarded(), IsEmpty());
}

TEST_F(RelayTest, IgnoresASecondReplyToOneRequest) {
  const std::uint64_t generation = attach();
  hear(parent, Reply{{1, life, generation}, {}, {LeaseState::fenced}});
  hear_readings(generation, {0, 1});
  EXPECT_THAT(forwarded(), SizeIs(1));
}

TEST_F(RelayTest, RepeatsAChallengedRequestOnlyOnceItsSourceHasAnsweredSince) {
  give_orders({});
  hear(source, hello);
  hear(parent, Challenge{transport.take<Request>(parent).at(0).ticket, 5});
  hear(source, Ping{});
  EXPECT_THAT(transport.take<Request>(parent), IsEmpty());
  ASSERT_THAT(transport.take<Ping>(source), SizeIs(1));
  hear(source, Received{testing::frame(Ping{}).size()});
  EXPECT_EQ(transport.take<Request>(parent).at(0).challenge, 5);
}

Credit convoy_credit(std::uint64_t serial, Round floor) {
  return {.serial = serial, .floor = floor, .window = 64, .is_loaded = true, .framing = {16, 500, true}};
}

TEST_F(RelayTest, LetsInputGatherOnlyInConvoys) {
  give_orders({left});
  EXPECT_EQ(transport.gathering_time, 0);
  hear(parent, convoy_credit(2, 0));
  EXPECT_EQ(transport.gathering_time, longest_gathering);
  hear(parent, Credit{.serial = 3, .window = 64, .is_loaded = true});
  EXPECT_EQ(transport.gathering_time, 0);
}

TEST_F(RelayTest, InConvoysAnAckRidesWithTheNextStrideOfCreditOrGoesAfterTheQuietTime) {
  give_orders({left});
  hear(parent, convoy_credit(2, 0));
  hear_round(left, 0);
  pass(30 * millisecond);
  hear(parent, ack_of(0));
  hear(parent, convoy_credit(3, 15));
  pass(30 * millisecond);
  EXPECT_THAT(transport.take<Ack>(left), IsEmpty());
  hear(parent, convoy_credit(4, 16));
  EXPECT_THAT(transport.take<Ack>(left), SizeIs(1));

  hear_round(left, 16);
  pass(30 * millisecond);
  hear(parent, ack_of(1));
  EXPECT_THAT(transport.take<Ack>(left), IsEmpty());
  pass(510 * millisecond);
  EXPECT_THAT(transport.take<Ack>(left), SizeIs(1));
}

TEST_F(RelayTest, InConvoysRoundsGatherOnlyWhileMoreOfTheirFrameIsAwaited) {
  give_orders({left, right});
  hear(parent, convoy_credit(2, 0));
  for (Round round = 0; round < 6; ++round) hear_round(left, round);
  for (Round round = 0; round < 3; ++round) hear_round(right, round);
  EXPECT_THAT(forwarded(), IsEmpty());
  hear_round(right, 3);
  EXPECT_THAT(forwarded(), SizeIs(1));
  hear_round(right, 4);
  EXPECT_THAT(forwarded(), IsEmpty());
  hear_round(right, 5);
  EXPECT_THAT(forwarded(), SizeIs(1));
}

TEST_F(RelayTest, InOverloadRoundsOfManySeriesGatherToWholeStrides) {
  give_orders({left, right});
  hear(parent, Credit{.serial = 2, .window = 64, .is_loaded = true, .framing = {4, 64}});
  const testing::MadeUpSensors sensors{1200, 1};
  const auto hear_rounds = [&](NodeId child, RoundRange rounds) {
    const SensorId first = child == left ? 0 : 600;
    Bytes body;
    ByteWriter out(body);
    encode(out, Route{});
    encoders[child].encode(out, sensors.partial(sensor_range(first, first + 600), rounds));
    hear(child, testing::frame(MessageType::partial, body));
    hear(child, Mark{0, rounds.end});
    pass(100 * millisecond);
  };
  hear_rounds(left, {0, 6});
  hear_rounds(right, {0, 3});
  EXPECT_THAT(forwarded(), IsEmpty());
  hear_rounds(right, {3, 4});
  EXPECT_THAT(forwarded(), SizeIs(1));
  hear_rounds(right, {4, 5});
  EXPECT_THAT(forwarded(), IsEmpty());
  hear_rounds(right, {5, 6});
  EXPECT_THAT(forwarded(), SizeIs(1));
}

TEST_F(RelayTest, SendsAParentOfManyLinksOnlyItsShareUntilItAcks) {
  parent_links = 1 << 20;
  give_orders({left});
  for (const Round round : {0, 1}) hear_round(left, round);
  EXPECT_THAT(forwarded(), SizeIs(1));
  hear(parent, ack_of(0));
  EXPECT_THAT(forwarded(), SizeIs(1));
}

TEST_F(RelayTest, TakesNoAnswerThatAnEarlierLifeAskedFor) {
  give_orders({});
  hear(source, hello);
  Ticket ticket = transport.take<Request>(parent).at(0).ticket;
  ++ticket.life;
  hear(parent, Reply{ticket, {}, {LeaseState::active, 0, {}, {{2, 0, 100}}, 1}});
  EXPECT_THAT(transport.take<Welcome>(source), IsEmpty());
}

TEST_F(RelayTest, AFloodOfHellosAndReconnectionsPutsFewRequestsIntoTheLog) {
  give_orders({});
  for (ConnectionId passing = 1000; passing < 1200; ++passing) {
    relay.on_connected(passing, {Peer::Role::source, "bus"}, now);
    for (const ConnectionId sender : {source, passing}) {
      hello.attach.token = sender;
      relay.on_bytes(sender, testing::frame(hello), now);
    }
    relay.poll(now);
    relay.on_closed(passing, now);
  }
  const std::vector<Request> requests = transport.take<Request>(parent);
  ASSERT_THAT(requests, SizeIs(2 * 2 + 16));

  hear(parent, Reply{requests.front().ticket});
  EXPECT_THAT(transport.take<Request>(parent), SizeIs(1));
}

TEST_F(RelayTest, AHugeSetOfSensorsNeverReachesTheLog) {
  for (SensorId id = 10; id < 100'000; id += 2) hello.attach.sensors.append(id);
  hear(source, hello);
  EXPECT_THAT(transport.closed, ElementsAre(source));
  EXPECT_THAT(transport.take<Request>(parent), IsEmpty());
}

TEST_F(RelayTest, ClosesSourcesThatAreStrangersOrSurplusOrMute) {
  relay.on_connected(11, {Peer::Role::source, "another bus"}, now);
  for (ConnectionId id = 20; id < 40; ++id) relay.on_connected(id, {Peer::Role::source, "bus"}, now);
  EXPECT_THAT(transport.closed, ElementsAre(11, 39));
  relay.poll(11 * second);
  EXPECT_TRUE(transport.closed.contains(source));
}

struct ThinWayUpTest : RelayTest {
  ThinWayUpTest() : RelayTest(0.128) {}
  // Unlike pass(), the parent speaks seldom, since its own packets would fill this link.
  void carry(Micros time) {
    for (const Micros end = now + time; now < end; now += millisecond) {
      for (const NodeId child : {left, right}) relay.on_bytes(child, testing::frame(Received{0}), now);
      if (now % (50 * millisecond) == 0) {
        const std::size_t sent = transport.sent[parent].size();
        relay.on_bytes(parent, testing::frame(Received{sent - std::exchange(read_bytes, sent)}), now);
      }
      relay.poll(now);
    }
  }

  std::size_t read_bytes = 0;
};

// The relay should drop repeated reports while its way up is full, since gateways repeat them anyway. Then
// far fewer would go up, and the request would not wait behind them.
TEST_F(ThinWayUpTest, KnownIssueEveryRepeatOfAGatewaysReportIsQueuedAheadOfOtherControl) {
  constexpr std::size_t repeats = 2000;
  give_orders({left, right});
  for (std::size_t count = 0; count < repeats; ++count)
    relay.on_bytes(left, testing::frame(GatewayRequest{.number = 1}), now);
  hear(right, Request{});
  carry(second);
  EXPECT_THAT(transport.take<Request>(parent), IsEmpty());

  carry(20 * second);
  EXPECT_EQ(transport.take<GatewayRequest>(parent).size(), repeats);
  EXPECT_THAT(transport.take<Request>(parent), SizeIs(1));
}

}  // namespace
}  // namespace grove
