#include <poll.h>
#include <sys/resource.h>

#include "io/net/socket.h"
#include "io/net/tls_session.h"
#include "net/test_network.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AdmissionTest : public NetworkTest {
 protected:
  AdmissionTest() { server.echoes = true; }

  // A plain socket that has sent `bytes`.
  Descriptor stranger(ByteView bytes) const {
    Descriptor socket = start_connecting(resolve({"127.0.0.1", port}).get().front(), {});
    pollfd writable{socket.get(), POLLOUT};
    ::poll(&writable, 1, -1);
    EXPECT_EQ(::send(socket.get(), bytes.data(), bytes.size(), 0), static_cast<ssize_t>(bytes.size()));
    return socket;
  }

  static bool was_closed(const Descriptor& socket) {
    pollfd closed{socket.get(), POLLRDHUP};
    return ::poll(&closed, 1, 0) == 1;
  }

  Bytes client_hello() const {
    Bytes hello;
    ByteView nothing;
    TlsSession(load_tls_context(keys.credentials(source)), TlsSession::Side::dialler)
        .shake_hands(nothing, hello);
    return hello;
  }

  void expect_service() {
    Recorder client(loop, dialling(port), {.dial_patience = 20 * second});
    expect_echo(client, connect(client));
  }

  void expect_turned_away(Recorder& client) {
    client.transport.dial(relay);
    EXPECT_TRUE(run_until([&] { return !client.closed.empty(); }));
    EXPECT_THAT(server.peers, IsEmpty());
    EXPECT_THAT(server.closed, IsEmpty());
  }

  Recorder server{loop, listening()};
  const std::uint16_t port = server.transport.listening_port();
};

TEST_F(AdmissionTest, RefusesADiallerFromAnotherAuthority) {
  const TestAuthority other;
  NetworkSettings settings = dialling(port);
  settings.credentials = other.credentials(source);
  settings.credentials.authority = keys.credentials(source).authority;
  Recorder client(loop, settings);
  expect_turned_away(client);
  EXPECT_THAT(server.notes, HasSubstr("not from this deployment's authority"));
  expect_service();
}

TEST_F(AdmissionTest, RefusesAListenerFromAnotherAuthority) {
  const TestAuthority other;
  NetworkSettings settings = dialling(port);
  settings.credentials.authority = other.credentials(source).authority;
  Recorder client(loop, settings);
  expect_turned_away(client);
  EXPECT_THAT(client.peers, IsEmpty());
}

TEST_F(AdmissionTest, RefusesAListenerThatIsNotTheOneDialled) {
  for (const Peer& impostor : {neighbour, Peer{Peer::Role::source, relay.name}}) {
    server.transport.reconfigure({keys.credentials(impostor), listening().listen});
    Recorder client(loop, dialling(port));
    expect_turned_away(client);
    EXPECT_THAT(client.peers, IsEmpty());
    EXPECT_THAT(client.notes, HasSubstr("is answered by"));
  }
}

TEST_F(AdmissionTest, ClosesWhatIsNotTls) {
  const Descriptor socket = stranger(as_bytes("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_TRUE(run_until([&] { return was_closed(socket); }));
  expect_service();
}

TEST_F(AdmissionTest, AMalformedFrameClosesOnlyItsConnection) {
  Recorder client(loop, dialling(port));
  const ConnectionId good = connect(client);
  const ConnectionId bad = connect(client);
  client.transport.send(bad, as_bytes("garbage"));
  ASSERT_TRUE(run_until([&] { return !client.closed.empty(); }));
  expect_echo(client, good);
  EXPECT_THAT(client.closed, ElementsAre(bad));
  EXPECT_EQ(server.closed.size(), 1);
}

TEST_F(AdmissionTest, AnUnfinishedHandshakeIsClosedInTime) {
  server.transport.set_limits({.max_handshake_time = 50 * millisecond});
  const Descriptor socket = stranger(client_hello());
  EXPECT_TRUE(run_until([&] { return was_closed(socket); }));
}

TEST_F(AdmissionTest, StrangersAreBoundedAndLockNobodyOut) {
  server.transport.set_limits({.max_strangers = 8, .stranger_grace = 20 * millisecond});
  Recorder early(loop, dialling(port));
  const ConnectionId established = connect(early);
  expect_echo(early, established);
  const Bytes hello = client_hello();
  for (const std::size_t sent : {std::size_t{3}, hello.size()}) {
    std::vector<Descriptor> crowd(100);
    for (Descriptor& socket : crowd) socket = stranger(ByteView(hello).first(sent));
    expect_service();
    EXPECT_GE(std::ranges::count_if(crowd, was_closed), 100 - 8);
  }
  expect_echo(early, established);
}

TEST_F(AdmissionTest, RealPeersInACrowdDoNotDisplaceEachOther) {
  server.transport.set_limits({.max_strangers = 1, .stranger_grace = 20 * second});
  Recorder client(loop, dialling(port), {.dial_patience = 20 * second});
  for (int index = 0; index < 60; ++index) client.transport.dial(relay);
  EXPECT_TRUE(run_until([&] { return server.peers.size() + client.closed.size() == 60; }));
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(AdmissionTest, ANodesOldestConnectionGivesWay) {
  server.transport.set_limits({.max_connections_per_node = 2});
  Recorder client(loop, dialling(port, neighbour));
  for (int index = 0; index < 3; ++index) expect_echo(client, connect(client));
  ASSERT_TRUE(run_until([&] { return !client.closed.empty(); }));
  EXPECT_THAT(client.closed, ElementsAre(client.peers.begin()->first));
  EXPECT_EQ(server.closed.size(), 1);
}

TEST_F(AdmissionTest, APeerThatDoesNotReadIsClosed) {
  server.transport.set_limits({.max_unsent_bytes = 1 << 20});
  EventLoop stalled;
  Recorder client(stalled, dialling(port));
  client.transport.dial(relay);
  ASSERT_TRUE(run_until([&] {
    stalled.run_once(0);
    return !server.peers.empty();
  }));
  const Bytes block(1 << 16);
  for (int blocks = 0; blocks < 1000 && server.closed.empty(); ++blocks) {
    server.transport.send(server.peers.begin()->first, block);
    loop.run_once(0);
  }
  EXPECT_THAT(server.notes, HasSubstr("does not read"));
  EXPECT_EQ(server.closed.size(), 1);
}

TEST_F(AdmissionTest, RunningOutOfDescriptorsNeitherSpinsNorLasts) {
  const Descriptor waiting = stranger(as_bytes("not a handshake"));
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  int turns = 0;
  for (const Micros end = EventLoop::now() + 100 * millisecond; EventLoop::now() < end; ++turns) {
    loop.run_once(end);
  }
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_LT(turns, 50);
  EXPECT_TRUE(run_until([&] { return was_closed(waiting); }));
  EXPECT_THAT(server.notes, HasSubstr("out of file descriptors"));
  expect_service();
}

TEST_F(AdmissionTest, DialsLeaveTheLastDescriptorsToFiles) {
  const Descriptor listening = start_listening({"127.0.0.1", 0});
  const SocketAddress address = resolve({"127.0.0.1", local_port(listening)}).get().front();
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit tight{128, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  std::vector<Descriptor> taken;
  EXPECT_THROW(while (true) taken.push_back(start_connecting(address, {})), UserError);
  EXPECT_GT(taken.size(), 64);
  for (int file = 0; file < 8; ++file) EXPECT_TRUE(taken.emplace_back(dup(STDERR_FILENO)));
  setrlimit(RLIMIT_NOFILE, &usual);
}

}  // namespace
}  // namespace grove
