#include <gtest/gtest.h>

#include <optional>

#include "protocol/mesh/mesh.h"
#include "sim/network.h"

namespace grove {
namespace {

constexpr NodeId node_count = 12;

Peer peer_of(NodeId id) {
  return {id == collector_node ? Peer::Role::replica : Peer::Role::relay, std::to_string(id)};
}

// A node that takes part in surveys and does nothing else.
struct Surveyor final : Machine, MeshListener {
  Surveyor(NodeId node, sim::Network& network) : id(node), host(network.add_host(peer_of(node))) {}

  void start(Micros now) {
    mesh.emplace(id, host, *this).set_neighbours(neighbours, now);
    host.start(*this);
  }
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    mesh->on_connected(connection, peer, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    mesh->on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override { mesh->on_closed(connection, now); }
  Micros poll(Micros now) override {
    const Micros wake = mesh->tend(now);
    return std::min(wake, mesh->flush(now));
  }
  void on_restart(Micros /*now*/) override {}
  void on_partial(MeshLink& /*link*/, Route /*route*/, const Partial& /*partial*/, Micros /*now*/) override {}
  void on_message(MeshLink& /*link*/, MessageType /*type*/, ByteReader& /*in*/, Micros /*now*/) override {}

  NodeId id;
  sim::Host& host;
  std::vector<Neighbour> neighbours;
  std::optional<Mesh> mesh;
};

void join(Surveyor& one, Surveyor& other, const sim::Network::Path& path, sim::Network& network) {
  for (const auto& [from, to] : {std::pair(&one, &other), std::pair(&other, &one)}) {
    from->neighbours.push_back({to->id, peer_of(to->id), path.mbps});
    network.path(peer_of(from->id), peer_of(to->id)) = path;
  }
}

class TroubledCampus {
 public:
  explicit TroubledCampus(std::uint64_t seed) : random_(seed) {
    for (NodeId id = 0; id < node_count; ++id) {
      nodes_.emplace_back(id, network_);
      const auto first = static_cast<NodeId>(id == 0 ? 0 : random_.below(id));
      for (NodeId other = 0; other < id; ++other) {
        if (other == first || random_.one_in(6)) link(id, other);
      }
    }
    for (Surveyor& node : nodes_) node.start(0);
  }

  void pass(Micros time) { network_.run_until(network_.now() + time); }
  bool surveyed() const { return nodes_[collector_node].mesh->surveyed(); }
  void survey() {
    Surveyor& leader = nodes_[collector_node];
    leader.mesh->start_survey({mesh_version, {1, ++surveys_}, static_cast<NodeId>(random_.below(node_count))},
                              network_.now());
    leader.host.wake();
  }

  // Each fault ends within 5 s.
  void suffer(int steps) {
    for (; steps > 0; --steps) {
      Surveyor& node = random_.among(nodes_);
      const Micros length = random_.between(1, random_.pick<Micros>({50, 500, 5000})) * millisecond;
      const std::uint64_t kind = random_.below(6);
      if (kind == 0) {
        survey();
      } else if (kind == 1) {
        cut(node, length);
      } else if (kind == 2 && node.id != collector_node && node.host.running()) {
        node.host.crash(random_.one_in(2));
        network_.after(length, [&] { node.start(network_.now()); });
      } else if (node.host.running()) {
        node.host.set_paused(true);
        network_.after(length, [&] { node.host.set_paused(false); });
      }
      pass(random_.between(0, random_.pick<Micros>({2, 50, 500}) * millisecond));
    }
  }

 private:
  void link(NodeId one, NodeId other) {
    const double mbps = random_.pick({0.5, 10.0, 1000.0});
    for (const auto& [from, to] : {std::pair(one, other), std::pair(other, one)}) {
      nodes_[from].neighbours.push_back({to, peer_of(to), mbps});
      network_.path(peer_of(from), peer_of(to)) = {mbps, random_.pick<Micros>({100, 5000, 60'000})};
    }
  }
  void cut(const Surveyor& from, Micros length) {
    sim::Network::Path& path = network_.path(peer_of(from.id), random_.among(from.neighbours).peer);
    path.cut = true;
    network_.after(length, [&] {
      path.cut = false;
      network_.release_held();
    });
  }

  sim::Random random_;
  sim::Network network_{random_};
  std::deque<Surveyor> nodes_;
  std::uint64_t surveys_ = 0;
};

TEST(Alarm, GoesAroundAControlParentThatIsItselfTheFailure) {
  sim::Random random(1);
  sim::Network network(random);
  std::deque<Surveyor> nodes;
  for (NodeId id = 0; id < 4; ++id) nodes.emplace_back(id, network);
  // The survey reaches 2 through 1, since its own link to the collector is slow.
  join(nodes[0], nodes[1], {1000, 100}, network);
  join(nodes[1], nodes[2], {1000, 100}, network);
  join(nodes[2], nodes[3], {1000, 100}, network);
  join(nodes[0], nodes[2], {0.5, 100}, network);
  for (Surveyor& node : nodes) node.start(0);
  network.run_until(second);
  nodes[0].mesh->start_survey({.epoch = {1, 1}}, network.now());
  nodes[0].host.wake();
  network.run_until(2 * second);
  ASSERT_TRUE(nodes[0].mesh->surveyed() && !nodes[0].mesh->alarm());

  nodes[1].host.set_paused(true);
  nodes[3].mesh->raise(Alarm::Cause::link_silent, 1);
  nodes[3].host.wake();
  network.run_until(2 * second + 100 * millisecond);
  EXPECT_TRUE(nodes[0].mesh->alarm());
}

// The leader starts an unfinished survey again after 30 s, which would hide a wait without end.
TEST(Survey, EndsByItselfWhateverStallsCutsAndRestartsItMeets) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    TroubledCampus campus(seed);
    campus.pass(2 * second);
    campus.suffer(static_cast<int>(seed % 40));
    campus.survey();
    campus.suffer(static_cast<int>(seed % 7));
    campus.pass(15 * second);
    ASSERT_TRUE(campus.surveyed()) << "seed " << seed;
  }
}

// The leader and one relay, on a link that is stated as 1,000 Mbit/s.
struct OneLink : ::testing::Test {
  OneLink() {
    leader.neighbours = {{relay.id, peer_of(relay.id), 1000}};
    relay.neighbours = {{leader.id, peer_of(leader.id), 1000}};
    leader.start(0);
    relay.start(0);
    network.run_until(second);
  }
  MeshLink& link() { return leader.mesh->link(0); }
  void queue(std::size_t bytes) {
    link().channel->send(MessageType::padding, [&](ByteWriter& out) { out.raw(Bytes(bytes)); });
    leader.host.wake();
  }
  void send_for_a_millisecond() {
    if (link().channel->room(network.now()) > 0) queue(1000);
    link().channel->expect_traffic(network.now());
    network.run_until(network.now() + millisecond);
  }

  sim::Random random{1};
  sim::Network network{random};
  Surveyor leader{collector_node, network};
  Surveyor relay{1, network};
};

TEST_F(OneLink, ReportsThatABusyPeerSendsLateDoNotMakeItSlow) {
  while (network.now() < 90 * second) {
    network.path(peer_of(relay.id), peer_of(leader.id)).delay =
        std::min(network.now() / 30, 700 * millisecond);
    send_for_a_millisecond();
    ASSERT_FALSE(link().meter.is_slow());
  }
}

TEST_F(OneLink, AnEditOfItsRateKeepsItsSession) {
  leader.mesh->start_survey({.epoch = {1, 1}}, network.now());
  leader.host.wake();
  network.run_until(2 * second);
  const ConnectionId connection = link().channel->connection();
  leader.mesh->set_neighbours({{relay.id, peer_of(relay.id), 1}}, network.now());
  network.run_until(3 * second);
  ASSERT_TRUE(link().state.is_member());
  EXPECT_EQ(link().channel->connection(), connection);
  EXPECT_EQ(link().channel->pacer().packet_time(), Pacer(1).packet_time());
  EXPECT_FALSE(leader.mesh->alarm());
}

TEST_F(OneLink, APauseOfThePeerDoesNotHideTheNextButALateDeliveryBringsPatience) {
  leader.mesh->set_neighbours({{relay.id, peer_of(relay.id), 1}}, network.now());
  const auto time_to_miss = [&](const std::function<void(bool)>& set_trouble) {
    const Micros start = network.now();
    for (set_trouble(true); !link().channel->silent(network.now());) {
      link().channel->expect_traffic(network.now());
      leader.host.wake();
      network.run_until(network.now() + millisecond);
    }
    const Micros took = network.now() - start;
    network.run_until(start + 2 * second);
    set_trouble(false);
    network.run_until(start + 3 * second);
    return took;
  };
  const auto pause = [&](bool is_on) { relay.host.set_paused(is_on); };
  const auto hold_up = [&](bool is_on) {
    network.path(peer_of(leader.id), peer_of(relay.id)).cut = is_on;
    network.release_held();
  };
  const Micros first = time_to_miss(pause);
  EXPECT_LT(time_to_miss(pause), first * 3 / 2);
  time_to_miss(hold_up);
  EXPECT_GT(time_to_miss(pause), first * 2);
}

TEST_F(OneLink, ASurveyIsNotHeldUpForLongOnceItIsNoLongerSlow) {
  double& mbps = network.path(peer_of(leader.id), peer_of(relay.id)).mbps;
  while (network.now() < 90 * second) {
    mbps = std::max(0.1, 10 * std::pow(0.9, static_cast<double>(network.now()) / second));
    send_for_a_millisecond();
  }
  ASSERT_LT(link().meter.pace_mbps(), 0.25);

  mbps = 1000;
  queue(500'000);  // As much as the orders and grants of a few thousand relays.
  leader.mesh->start_survey({.epoch = {1, 1}}, network.now());
  network.run_until(network.now() + 15 * second);
  EXPECT_TRUE(leader.mesh->surveyed());
}

}  // namespace
}  // namespace grove
