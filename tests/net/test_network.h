#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "io/keys/authority.h"
#include "io/net/tls_transport.h"
#include "support/temporary_folder.h"

namespace grove {

// A folder with an authority in it, removed at the end.
class TestAuthority {
 public:
  Credentials credentials(const Peer& peer) const {
    const std::string name =
        std::to_string(std::hash<std::string>()(peer.name) + static_cast<int>(peer.role));
    const Credentials files{folder / "authority.pem", folder / name / "node.pem", folder / name / "node.key"};
    authority.issue(peer, files);
    return files;
  }

  const TemporaryFolder temporary;
  const std::filesystem::path& folder = temporary.path();
  const Authority authority{folder / "authority.pem", folder / "authority.key"};
};

// A transport, and a machine that records what it is told.
class Recorder : public Machine {
 public:
  Recorder(EventLoop& loop, NetworkSettings settings, const TransportLimits& limits = {})
      : transport(loop, std::move(settings), limits) {
    transport.drive(*this);
    transport.on_note([this](std::string_view line) { notes += line; });
  }

  void on_connected(ConnectionId connection, const Peer& peer, Micros /*now*/) override {
    peers[connection] = peer;
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros /*now*/) override {
    require_format(as_text(bytes) != "garbage", "a bad frame");
    received[connection] += as_text(bytes);
    if (echoes) transport.send(connection, bytes);
  }
  void on_closed(ConnectionId connection, Micros /*now*/) override { closed.push_back(connection); }
  Micros poll(Micros now) override {
    ++polls;
    if (now >= due) due = never;
    return due;
  }

  TlsTransport transport;
  std::map<ConnectionId, Peer> peers;
  std::map<ConnectionId, std::string> received;
  std::vector<ConnectionId> closed;
  std::string notes;
  bool echoes = false;
  int polls = 0;
  Micros due = never;
};

class NetworkTest : public testing::Test {
 protected:
  static inline const Peer relay{Peer::Role::relay, "f1"};
  static inline const Peer neighbour{Peer::Role::relay, "f2"};
  static inline const Peer source{Peer::Role::source, "Büro 1, bus"};

  NetworkSettings listening() const { return {keys.credentials(relay), {{"127.0.0.1"}}}; }

  NetworkSettings dialling(std::uint16_t port, const Peer& own = source) const {
    return {keys.credentials(own), {}, {{relay, {"127.0.0.1", port}}}};
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& done) {
    const Micros deadline = EventLoop::now() + 30 * second;
    while (!done() && EventLoop::now() < deadline) loop.run_once(EventLoop::now() + 5 * millisecond);
    return done();
  }

  void run_for(Micros duration) {
    for (const Micros end = EventLoop::now() + duration; EventLoop::now() < end;) loop.run_once(end);
  }

  ConnectionId connect(Recorder& dialler) {
    const ConnectionId connection = dialler.transport.dial(relay);
    EXPECT_TRUE(run_until([&] { return dialler.peers.contains(connection); })) << dialler.notes;
    return connection;
  }

  // The other end must echo.
  void expect_echo(Recorder& dialler, ConnectionId connection, const std::string& text = "ping") {
    std::string& received = dialler.received[connection];
    received.clear();
    dialler.transport.send(connection, as_bytes(text));
    EXPECT_TRUE(run_until([&] { return received.size() >= text.size(); })) << dialler.notes;
    EXPECT_TRUE(received == text);
  }

  TestAuthority keys;
  EventLoop loop;
};

}  // namespace grove
