#include "io/net/wide_links.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

using testing::ElementsAre;

constexpr Micros round_trip = 100 * millisecond;
constexpr ConnectionId dialled = 1;
constexpr ConnectionId accepted = 2;

Peer relay(const char* name) { return {Peer::Role::relay, name}; }

// One relay's end, with a network that does nothing and a machine that notes what it hears.
struct End final : Transport, Machine {
  End(const char* name, const Peer& peer, double loss) : links(*this, name, {{peer, {round_trip, loss}}}) {
    links.drive(*this);
  }

  ConnectionId dial(const Peer& /*peer*/) override { return dialled; }
  void send(ConnectionId /*connection*/, ByteView /*bytes*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void on_connected(ConnectionId /*connection*/, const Peer& /*peer*/, Micros now) override {
    events.emplace_back("connected", now);
  }
  void on_bytes(ConnectionId /*connection*/, ByteView bytes, Micros now) override {
    events.emplace_back(std::string(bytes.begin(), bytes.end()), now);
  }
  void on_closed(ConnectionId /*connection*/, Micros now) override { events.emplace_back("closed", now); }
  Micros poll(Micros /*now*/) override { return never; }

  void run_from(Micros now) {
    while (now != never) now = links.poll(now);
  }

  WideLinks links;
  std::vector<std::pair<std::string, Micros>> events;
};

TEST(WideLinks, DelayTheHandshakeTheBytesAndTheEndOfTheirPeersOnly) {
  End end("near", relay("far"), 0);
  end.links.on_connected(end.links.dial(relay("far")), relay("far"), 0);
  end.links.on_connected(accepted, relay("neighbour"), 1);
  end.run_from(1);
  end.links.on_bytes(dialled, Bytes{'a'}, second);
  end.links.on_closed(dialled, second + 7);
  end.links.on_bytes(accepted, Bytes{'b'}, second + 9);
  end.run_from(second + 9);
  using Event = std::pair<std::string, Micros>;
  EXPECT_THAT(end.events,
              ElementsAre(Event("connected", 1), Event("connected", 2 * round_trip), Event("b", second + 9),
                          Event("a", second + round_trip / 2), Event("closed", second + 7 + round_trip / 2)));
}

TEST(WideLinks, HoldAReplicasBytesForTheWholeRoundTrip) {
  const Peer replica{Peer::Role::replica, "1"};
  End end("near", replica, 0);
  end.links.on_connected(end.links.dial(replica), replica, 0);
  end.links.on_bytes(dialled, Bytes{'a'}, second);
  end.run_from(second);
  EXPECT_EQ(end.events.back().second, second + round_trip);
  EXPECT_EQ(end.links.transit(dialled).round_trip, round_trip);
}

TEST(WideLinks, LoseTheStatedShareOfPacketsAndBothEndsAgreeOnWhich) {
  End sender("near", relay("far"), 0.1);
  End receiver("far", relay("near"), 0.1);
  sender.links.on_connected(sender.links.dial(relay("far")), relay("far"), 0);
  receiver.links.on_connected(accepted, relay("near"), 0);
  constexpr int packets = 4000;
  int lost = 0;
  for (int packet = 1; packet <= packets; ++packet) {
    const Micros now = packet * (1000 * second);
    sender.links.send(dialled, Bytes(100));
    sender.links.poll(now);
    EXPECT_EQ(sender.links.transit(dialled).undelivered_bytes, 100);
    sender.links.poll(now + round_trip);
    receiver.links.on_bytes(accepted, Bytes(100), now);
    receiver.run_from(now);
    const bool is_late = receiver.events.back().second > now + round_trip / 2;
    EXPECT_EQ(sender.links.transit(dialled).undelivered_bytes, is_late ? 100 : 0);
    lost += is_late ? 1 : 0;
  }
  EXPECT_NEAR(lost, 0.1 * packets, 80);
  EXPECT_EQ(receiver.events.size(), 1 + packets);
}

TEST(WideLinks, KeepBytesInOrderBehindALostPacketAndTellOfTheGap) {
  End end("near", relay("far"), 0.3);
  end.links.on_connected(accepted, relay("far"), 0);
  std::string sent = "connected";
  for (char letter = 'A'; letter <= 'z'; ++letter) {
    end.links.on_bytes(accepted, Bytes(1, letter), second);
    sent += letter;
  }
  end.links.poll(second + round_trip / 2);
  EXPECT_TRUE(end.links.transit(accepted).is_mending);
  end.run_from(second + round_trip / 2);
  EXPECT_FALSE(end.links.transit(accepted).is_mending);
  std::string heard;
  for (const auto& [text, at] : end.events) heard += text;
  EXPECT_EQ(heard, sent);
}

}  // namespace
}  // namespace grove
