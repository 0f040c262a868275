#include "protocol/mesh/mesh.h"

#include <gmock/gmock.h>

#include "protocol/tuning.h"
#include "support/recording_transport.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::frame;

constexpr Epoch first_epoch{1, 1};

Echo echo_of(NodeId first, NodeId end) { return {first_epoch, RoundSet({first, end})}; }

// Relay 1, whose neighbours are relays 2 to 4, each on the connection of its own number.
struct MeshTest : ::testing::Test, MeshListener {
  // Any thin links lead to further relays.
  explicit MeshTest(NodeId thin_links = 0) {
    std::vector<Neighbour> neighbours;
    for (NodeId id = 2; id <= 4 + thin_links; ++id)
      neighbours.push_back({id, {Peer::Role::relay, std::to_string(id)}, id <= 4 ? 1000 : 1.0});
    mesh.set_neighbours(neighbours, now);
    for (const Neighbour& neighbour : neighbours) mesh.on_connected(neighbour.id, neighbour.peer, now);
    hear(2, Survey{.epoch = first_epoch});
  }
  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += millisecond) {
      mesh.tend(now);
      mesh.flush(now);
    }
  }
  template <class Message>
  void hear(ConnectionId from, const Message& message) {
    mesh.on_bytes(from, frame(message), now);
    pass(2 * millisecond);
  }

  void on_restart(Micros /*now*/) override { ++restarts; }
  void on_partial(MeshLink& /*link*/, Route /*route*/, const Partial& /*partial*/, Micros /*now*/) override {}
  void on_message(MeshLink& link, MessageType /*type*/, ByteReader& /*in*/, Micros /*now*/) override {
    heard_from.push_back(link.neighbour.id);
  }

  Micros now = 0;
  int restarts = 0;
  std::vector<NodeId> heard_from;
  testing::RecordingTransport transport;
  Mesh mesh{1, transport, *this};
};

TEST_F(MeshTest, EchoesOnceEveryNeighbourHasAnsweredOrGoneSilent) {
  hear(3, echo_of(3, 4));
  EXPECT_TRUE(transport.take<Echo>(2).empty());
  pass(second);

  const Echo echo = transport.take<Echo>(2).at(0);
  EXPECT_THAT(echo.members.ranges(), ElementsAre(RoundRange{1, 2}, RoundRange{3, 4}));
  ASSERT_EQ(echo.reports.size(), 1);
  EXPECT_THAT(echo.reports[0].down, ElementsAre(4));
}

TEST_F(MeshTest, ASurveyInterruptsNoLinkAndARestartDropsWhatWasSentBeforeIt) {
  for (const ConnectionId link : {3, 4}) hear(link, Survey{.epoch = first_epoch});
  hear(2, Survey{.epoch = {1, 2}, .since_orders = 1, .members = RoundSet({0, 5})});
  hear(3, Mark{});
  EXPECT_EQ(restarts, 1);

  hear(2, Survey{.epoch = {1, 3}});
  EXPECT_EQ(restarts, 2);
  hear(4, Mark{});
  hear(2, ResetDone{});
  hear(2, Mark{});
  EXPECT_THAT(heard_from, ElementsAre(3, 2));
}

TEST_F(MeshTest, ARestartDropsWhatComesInAnswerToASurveyThatCrossedAReset) {
  hear(3, Reset{});
  hear(2, Survey{.epoch = {1, 2}});
  hear(3, echo_of(3, 4));
  hear(3, Mark{});
  EXPECT_THAT(heard_from, ElementsAre());
}

TEST_F(MeshTest, ARelayWhoseEchoCameTooLateRestarts) {
  for (const ConnectionId link : {3, 4}) hear(link, Survey{.epoch = first_epoch});
  hear(2, Survey{.epoch = {1, 2}, .since_orders = 1, .members = RoundSet({2, 5})});
  EXPECT_EQ(restarts, 2);
}

TEST_F(MeshTest, AnElectionDropsNothingUnlessItsLeaderIsOfALaterHistory) {
  const RoundSet all({0, 5});
  hear(2, Survey{.epoch = {2, 1}, .since_orders = 1, .members = all});
  EXPECT_EQ(restarts, 1);

  const std::uint64_t restored = first_term_of(1'800'000'000);
  hear(2, Survey{.epoch = {restored + 2, 1}, .since_orders = 1, .members = all});
  EXPECT_EQ(restarts, 2);
  hear(2, Survey{.epoch = {restored + 3, 1}, .since_orders = 1, .members = all});
  EXPECT_EQ(restarts, 2);
}

// Its parent has given up on it, though that link works.
struct HubTest : MeshTest {
  HubTest() : MeshTest(least_links_of_hub) {
    for (NodeId id = 3; id <= 4 + least_links_of_hub; ++id)
      mesh.on_bytes(id, frame(echo_of(id, id + 1)), now);
    hear(2, Reset{});
  }

  static constexpr ConnectionId thin = 5;
  const Survey next{.epoch = {1, 2}, .since_orders = 1, .members = RoundSet({0, 100})};
};

TEST_F(HubTest, HangsUpOnASurveyOverAThinLinkAndTakesTheOneOverItsFastLink) {
  hear(thin, next);
  EXPECT_EQ(mesh.epoch(), first_epoch);
  EXPECT_THAT(transport.closed, ElementsAre(thin));
  hear(2, next);
  EXPECT_EQ(mesh.epoch(), next.epoch);
  EXPECT_EQ(mesh.channel_up()->connection(), 2);
}

TEST_F(HubTest, TakesAThinLinkAtOnceIfItsFastWayUpIsGone) {
  mesh.on_closed(2, now);
  hear(thin, next);
  EXPECT_EQ(mesh.epoch(), next.epoch);
}

TEST_F(HubTest, TakesAThinLinkIfNoSurveyComesOverItsFastOne) {
  hear(thin, next);
  for (const Micros end = now + patience_for_faster_survey; now < end;) {
    mesh.on_bytes(thin + 1, frame(Received{0}), now);
    hear(2, Received{0});
  }
  hear(thin + 1, next);
  EXPECT_EQ(mesh.epoch(), next.epoch);
}

TEST_F(MeshTest, AnOrphanTellsItsNeighbours) {
  hear(3, echo_of(3, 4));
  hear(4, Survey{.epoch = first_epoch});
  mesh.on_closed(2, now);
  pass(millisecond);
  EXPECT_NE(mesh.orphaned_at(), never);
  EXPECT_TRUE(transport.take<Alarm>(3).at(0).data_was_lost());
  EXPECT_TRUE(transport.take<Alarm>(4).at(0).data_was_lost());
}

TEST_F(MeshTest, NamesARelayThatAnswersOneSurveyTwice) {
  hear(3, echo_of(8, 10));
  hear(4, echo_of(9, 11));
  EXPECT_THAT(transport.take<Echo>(2).at(0).reports.at(0).twins, ElementsAre(9));
}

TEST_F(MeshTest, ClosesAStrangerAndANeighbourOfAnotherVersion) {
  mesh.on_connected(9, {Peer::Role::relay, "9"}, now);
  hear(3, Survey{mesh_version + 1, first_epoch});
  EXPECT_THAT(transport.closed, ElementsAre(3, 9));
}

}  // namespace
}  // namespace grove
