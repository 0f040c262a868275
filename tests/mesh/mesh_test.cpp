#include "protocol/mesh/mesh.h"

#include <gmock/gmock.h>

#include "support/partials.h"
#include "support/recording_transport.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::frame;

constexpr Epoch first_epoch{1, 1};

// Relay 1, whose neighbours are relays 2 to 4, each on the connection of its own number.
struct MeshTest : ::testing::Test, MeshListener {
  MeshTest() {
    std::vector<Neighbour> neighbours;
    for (NodeId id = 2; id <= 4; ++id)
      neighbours.push_back({id, {Peer::Role::relay, std::to_string(id)}, 1000});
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

  void on_epoch(Micros /*now*/) override {}
  void on_partial(MeshLink& /*link*/, const Partial& /*partial*/, Micros /*now*/) override {}
  void on_message(MeshLink& link, MessageType /*type*/, ByteReader& /*in*/, Micros /*now*/) override {
    heard_from.push_back(link.neighbour.id);
  }

  Micros now = 0;
  std::vector<NodeId> heard_from;
  testing::RecordingTransport transport;
  Mesh mesh{1, transport, *this};
};

TEST_F(MeshTest, EchoesOnceEveryNeighbourHasAnsweredOrGoneSilent) {
  hear(3, Echo{first_epoch, {{3, {1}}}});
  EXPECT_TRUE(transport.take<Echo>(2).empty());
  pass(second);

  const std::vector<LinkReport> reports = transport.take<Echo>(2).at(0).reports;
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].node, 3);
  EXPECT_THAT(reports[1].neighbours, ElementsAre(2, 3));
}

// The first release ends a Survey before its features, and would close a link that named absentees.
TEST_F(MeshTest, NamesAbsenteesOnlyToANeighbourThatReadsThem) {
  Bytes old_survey = frame(Survey{.epoch = first_epoch});
  old_survey.pop_back();
  --old_survey.front();
  mesh.on_bytes(3, old_survey, now);
  hear(4, Echo{first_epoch, {{4}}});

  Partial partial = testing::uniform_partial(testing::sensor_range(0, 4), {0, 1});
  partial.skips = {{1, 0, 1}};
  std::vector<bool> names_absentees;
  for (LinkId link = 0; link < 3; ++link) {
    ASSERT_TRUE(mesh.link(link).channel.has_value());
    std::array<Bytes, 3> sent;
    for (Bytes& bytes : sent) {
      ByteWriter out(bytes);
      mesh.link(link).encoder.encode(out, partial);
    }
    names_absentees.push_back(sent[1] != sent[2]);
  }
  EXPECT_THAT(names_absentees, ElementsAre(true, false, true));
}

TEST_F(MeshTest, DropsWhatBelongsToAnOlderEpoch) {
  hear(3, Survey{.epoch = first_epoch});
  hear(3, Mark{});
  hear(2, Survey{.epoch = {1, 2}});
  hear(3, Mark{});
  hear(2, Mark{});
  EXPECT_THAT(heard_from, ElementsAre(3, 2));
}

TEST_F(MeshTest, AnOrphanTellsItsNeighbours) {
  hear(3, Echo{first_epoch, {{3}}});
  hear(4, Survey{.epoch = first_epoch});
  mesh.on_closed(2, now);
  pass(millisecond);
  EXPECT_NE(mesh.orphaned_at(), never);
  EXPECT_TRUE(transport.take<Alarm>(3).at(0).data_was_lost());
  EXPECT_TRUE(transport.take<Alarm>(4).at(0).data_was_lost());
}

// Otherwise a grant that its first life asked for could reach a source of its second.
TEST_F(MeshTest, ARelayThatAnswersOneSurveyTwiceSpoilsTheEpoch) {
  hear(3, Echo{first_epoch, {{9}, {3}}});
  hear(4, Echo{first_epoch, {{9}, {4}}});
  ASSERT_TRUE(mesh.alarm());
  EXPECT_TRUE(mesh.alarm()->data_was_lost());
}

TEST_F(MeshTest, ClosesAStrangerAndANeighbourOfAnotherVersion) {
  mesh.on_connected(9, {Peer::Role::relay, "9"}, now);
  hear(3, Survey{protocol_version + 1, first_epoch});
  EXPECT_THAT(transport.closed, ElementsAre(3, 9));
}

}  // namespace
}  // namespace grove
