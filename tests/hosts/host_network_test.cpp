#include "hosts/test_hosts.h"
#include "model/campus/campus.h"

namespace grove::gateway {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using testing::ThrowsMessage;

class HostNetworkTest : public HostsTest {
 protected:
  HostNetworkTest() {
    a.network.set_hosts(7, {b.entry, c.entry});
    b.network.set_hosts(7, {a.entry, c.entry});
    c.network.set_hosts(7, {a.entry, b.entry});
  }

  bool a_reaches(const std::string& name) {
    const ConnectionId connection = a.network.dial({Peer::Role::source, name});
    EXPECT_TRUE(run_until([&] { return a.peers.contains(connection) || a.closed.contains(connection); }));
    if (a.peers.contains(connection)) a.network.send(connection, as_bytes("to " + name));
    return a.peers.contains(connection);
  }

  RecordingHost a = host("a", "east");
  RecordingHost b = host("b", "west");
  RecordingHost c = host("c", "west");
};

TEST_F(HostNetworkTest, TellsApartHostsWithOneKey) {
  ASSERT_TRUE(a_reaches("b") && a_reaches("c"));
  ASSERT_TRUE(run_until([&] { return !b.received.empty() && !c.received.empty(); }));
  c.network.send(c.peers.begin()->first, as_bytes("back"));
  ASSERT_TRUE(run_until([&] { return !a.received.empty(); }));
  EXPECT_EQ(b.received["a"], "to b");
  EXPECT_EQ(c.received["a"], "to c");
  EXPECT_EQ(a.received["c"], "back");
}

TEST_F(HostNetworkTest, LetsInOnlyAListedHostOfItsJournalWithThatHostsKey) {
  b.network.set_hosts(7, {c.entry});
  EXPECT_FALSE(a_reaches("b"));
  b.network.set_hosts(8, {a.entry});
  EXPECT_FALSE(a_reaches("b"));
  b.network.set_hosts(7, {{"a", "west", a.entry.address}});
  EXPECT_FALSE(a_reaches("b"));
  EXPECT_THAT(b.received, IsEmpty());
  EXPECT_THAT(b.closed, IsEmpty());
}

TEST_F(HostNetworkTest, ADialFailsUnlessThatHostAnswers) {
  EXPECT_FALSE(a_reaches("nobody"));
  for (const journal::HostEntry& wrong : std::vector<journal::HostEntry>{
           {"b", "west", c.entry.address}, {"b", "east", b.entry.address}, {"b", "west", "no address"}}) {
    a.network.set_hosts(7, {wrong});
    EXPECT_FALSE(a_reaches("b"));
  }
  EXPECT_THAT(b.received, IsEmpty());
  EXPECT_THAT(c.received, IsEmpty());
}

TEST_F(HostNetworkTest, HearsAKnockOfAHostThatItDoesNotKnowYet) {
  a.network.set_hosts(7, {});
  bool has_knock = false;
  EXPECT_TRUE(run_until([&] { return has_knock |= a.network.take_knock(); }));
  EXPECT_THAT(a.peers, IsEmpty());
  EXPECT_THAT(b.closed, IsEmpty());
}

TEST_F(HostNetworkTest, DropsAHostThatIsNoLongerListed) {
  ASSERT_TRUE(a_reaches("b"));
  b.network.set_hosts(7, {c.entry});
  EXPECT_TRUE(run_until([&] { return a.peers.empty() && b.peers.empty(); }));
}

TEST_F(HostNetworkTest, ShutsOutARotatedKey) {
  ASSERT_TRUE(a_reaches("b"));
  Campus campus;
  campus.segments.push_back({.name = "east", .key_generation = 1});
  b.network.reconfigure(settings_of("west"), campus);
  EXPECT_TRUE(run_until([&] { return a.peers.empty() && b.peers.empty(); }));
  EXPECT_FALSE(a_reaches("b"));

  NetworkSettings renewed{{keys.folder / "authority.pem", keys.folder / "new.pem", keys.folder / "new.key"}};
  keys.authority.issue({Peer::Role::source, "east"}, renewed.credentials, 1);
  a.network.reconfigure(renewed, campus);
  EXPECT_TRUE(a_reaches("b"));
}

TEST_F(HostNetworkTest, KeepsItsLastAddressWhileItCan) {
  const auto address = [&](const std::string& given, const std::string& last) {
    return HostNetwork(loop, "d", settings_of("east"), given, last).address();
  };
  const std::string free = HostNetwork(loop, "d", settings_of("east", {"127.0.0.9", 7400}), "", "").address();
  EXPECT_EQ(address("", free), free);
  EXPECT_EQ(address(free, "127.0.0.1:1"), free);
  EXPECT_EQ(address(free.substr(free.find(':') + 1), "127.0.0.9:1"), free);
  EXPECT_NE(address("", a.entry.address), a.entry.address);
  EXPECT_THAT(address("", "192.0.2.1:7500"), StartsWith("127.0.0.1:"));
  EXPECT_THAT([&] { address(a.entry.address, ""); }, ThrowsMessage<UserError>(HasSubstr("cannot listen")));
  for (const char* useless : {"0.0.0.0:7500", "127.0.0.1"})
    EXPECT_THAT([&] { address(useless, ""); }, ThrowsMessage<UserError>(HasSubstr("write the [HOST:]PORT")));
}

TEST_F(HostNetworkTest, StaysOffALabsLinks) {
  const HostNetwork network(loop, "d", settings_of("east", {"10.0.0.2", 7400, "/run/netns/lab"}), "", "");
  EXPECT_THAT(network.address(), StartsWith("127.0.0.1:"));
}

}  // namespace
}  // namespace grove::gateway
