#pragma once

#include "gateway/hosts/host_network.h"
#include "net/test_network.h"

namespace grove::gateway {

// A host's network, and a machine that records what it is told.
struct RecordingHost : Machine {
  RecordingHost(EventLoop& loop, const std::string& name, const std::string& segment,
                const NetworkSettings& settings, const std::string& given_address = "",
                const std::string& last_address = "")
      : network(loop, name, settings, given_address, last_address), entry{name, segment, network.address()} {
    network.drive(*this);
  }

  void on_connected(ConnectionId connection, const Peer& peer, Micros /*now*/) override {
    peers[connection] = peer.name;
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros /*now*/) override {
    received[peers.at(connection)] += as_text(bytes);
  }
  void on_closed(ConnectionId connection, Micros /*now*/) override {
    peers.erase(connection);
    closed.insert(connection);
  }
  Micros poll(Micros /*now*/) override { return never; }

  HostNetwork network;
  journal::HostEntry entry;
  std::map<ConnectionId, std::string> peers;
  std::map<std::string, std::string> received;
  std::set<ConnectionId> closed;
};

class HostsTest : public NetworkTest {
 protected:
  NetworkSettings settings_of(const std::string& segment,
                              const Endpoint& relay_at = {"127.0.0.1", 7400}) const {
    return {keys.credentials({Peer::Role::source, segment}), {}, {{relay, relay_at}}};
  }
  RecordingHost host(const std::string& name, const std::string& segment) {
    return {loop, name, segment, settings_of(segment)};
  }
};

}  // namespace grove::gateway
