#include <deque>
#include <random>

#include "io/net/socket.h"
#include "net/test_network.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using TransportTest = NetworkTest;

TEST_F(TransportTest, BothEndsLearnWhoTheOtherIs) {
  Recorder server(loop, listening());
  Recorder client(loop, dialling(server.transport.listening_port()));
  const ConnectionId connection = connect(client);
  ASSERT_TRUE(run_until([&] { return !server.peers.empty(); }));
  EXPECT_THAT(client.peers, ElementsAre(Pair(connection, relay)));
  EXPECT_THAT(server.peers, ElementsAre(Pair(testing::_, source)));
}

TEST_F(TransportTest, CarriesLargeStreamsIntactAcrossKeyChanges) {
  const TransportLimits limits{.max_bytes_per_key = 100'000};
  Recorder server(loop, listening(), limits);
  server.echoes = true;
  Recorder client(loop, dialling(server.transport.listening_port()), limits);
  const ConnectionId connection = connect(client);
  std::mt19937 random(1);
  for (const std::size_t size : {1, 16'383, 16'384, 16'385, 12'000'000}) {
    std::string text(size, ' ');
    for (char& letter : text) letter = static_cast<char>(random());
    expect_echo(client, connection, text);
  }
}

TEST_F(TransportTest, DialsByHostName) {
  Recorder server(loop, {keys.credentials(relay), {{"localhost"}}});
  server.echoes = true;
  NetworkSettings settings = dialling(server.transport.listening_port());
  settings.peers[relay].host = "localhost";
  Recorder client(loop, settings);
  expect_echo(client, connect(client));
}

TEST_F(TransportTest, LastWordsArriveAndOnlyTheOtherEndHearsOfAClose) {
  Recorder server(loop, listening());
  Recorder client(loop, dialling(server.transport.listening_port()));
  const ConnectionId connection = connect(client);
  client.transport.send(connection, as_bytes("goodbye"));
  client.transport.close(connection);
  client.transport.send(connection, as_bytes("ignored"));
  ASSERT_TRUE(run_until([&] { return !server.closed.empty(); }));
  EXPECT_THAT(server.received, ElementsAre(Pair(server.closed[0], "goodbye")));
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(TransportTest, FailedDialsAreReportedLaterAndNotedOnce) {
  Recorder client(loop, dialling(local_port(start_listening({"127.0.0.1"}))));
  const ConnectionId refused = client.transport.dial(relay);
  EXPECT_THAT(client.closed, IsEmpty());
  run_for(300 * millisecond);
  const ConnectionId refused_again = client.transport.dial(relay);
  ASSERT_TRUE(run_until([&] { return client.closed.size() == 2; }));
  EXPECT_EQ(client.notes, "cannot reach relay f1: Connection refused");
  const ConnectionId unknown = client.transport.dial(neighbour);
  ASSERT_TRUE(run_until([&] { return client.closed.size() == 3; }));
  EXPECT_THAT(client.closed, ElementsAre(refused, refused_again, unknown));
}

TEST_F(TransportTest, AFailedDialByNameSaysWhichAddressWasTried) {
  NetworkSettings settings = dialling(local_port(start_listening({"localhost"})));
  settings.peers[relay].host = "localhost";
  Recorder client(loop, settings, {.dial_patience = 20 * second});
  client.transport.dial(relay);
  ASSERT_TRUE(run_until([&] { return !client.closed.empty(); }));
  EXPECT_THAT(client.notes, HasSubstr(", an address of localhost)"));
}

TEST_F(TransportTest, ADialToASilentAddressTimesOut) {
  const Descriptor silent = start_listening({"127.0.0.1"});
  Recorder client(loop, dialling(local_port(silent)), {.dial_patience = 50 * millisecond});
  client.transport.dial(relay);
  ASSERT_TRUE(run_until([&] { return !client.closed.empty(); }));
  EXPECT_THAT(client.notes, HasSubstr("timed out"));
}

TEST_F(TransportTest, PollsOnlyMachinesWithEventsOrThatAreDueOrWoken) {
  Recorder server(loop, listening());
  server.echoes = true;
  std::deque<Recorder> clients;
  for (int index = 0; index < 4; ++index) {
    connect(clients.emplace_back(loop, dialling(server.transport.listening_port())));
  }
  run_for(10 * millisecond);
  for (Recorder& client : clients) client.polls = 0;
  expect_echo(clients[0], 1);
  clients[1].transport.wake();
  clients[2].due = EventLoop::now() + 100 * millisecond;
  clients[2].transport.wake();
  ASSERT_TRUE(run_until([&] { return clients[2].due == never; }));
  EXPECT_GE(clients[0].polls, 1);
  EXPECT_EQ(clients[1].polls, 1);
  EXPECT_EQ(clients[3].polls, 0);
}

TEST_F(TransportTest, ReconfiguringKeepsConnectionsAndAddsListeners) {
  Recorder server(loop, listening());
  server.echoes = true;
  const std::uint16_t first_port = server.transport.listening_port();
  Recorder client(loop, dialling(first_port));
  const ConnectionId old = connect(client);

  NetworkSettings more = listening();
  more.listen.push_back({"127.0.0.1", first_port});
  EXPECT_THROW(server.transport.reconfigure(more), UserError);
  more.listen.back() = {"127.0.0.2"};
  server.transport.reconfigure(more);
  EXPECT_EQ(server.transport.listening_port(), first_port);

  NetworkSettings moved = dialling(server.transport.listening_port(1));
  moved.peers[relay].host = "127.0.0.2";
  client.transport.reconfigure(moved);
  expect_echo(client, connect(client));
  expect_echo(client, old);
}

TEST_F(TransportTest, NamesAMissingOrMismatchedKey) {
  NetworkSettings settings = listening();
  const auto start = [&] { Recorder(loop, settings); };
  settings.credentials.key = keys.folder / "gone.key";
  EXPECT_THAT(start, testing::ThrowsMessage<UserError>(HasSubstr("gone.key: No such file")));
  settings.credentials.key = keys.credentials(source).key;
  EXPECT_THAT(start, testing::ThrowsMessage<UserError>(HasSubstr("mismatch")));
}

}  // namespace
}  // namespace grove
