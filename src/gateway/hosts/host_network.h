#pragma once

#include <map>
#include <set>

#include "gateway/hosts/greeting.h"
#include "gateway/hosts/key_exchange.h"
#include "gateway/hosts/parcels.h"
#include "io/net/tls_transport.h"

namespace grove {
struct Campus;
}

namespace grove::gateway {

// The connections among a journal's hosts. To the machine, a host is Peer{Peer::Role::source, its name}.
// Each end proves its segment by TLS, and then names the journal and both hosts in a greeting.
// Both go on to prove the keys of further segments. A connection ends when the outcome of that changes.
// Use it on the loop's thread only.
class HostNetwork final : public Transport, private Machine {
 public:
  // Listens on `given_address`, or else on `last_address` if it can, or else on a free port of the address
  // that leads to the segment's relay. Either address may be empty, and the given one just a port. Throws
  // UserError.
  HostNetwork(EventLoop& loop, journal::HostName self, const NetworkSettings& of_a_segment,
              const std::string& given_address, const std::string& last_address);

  // What the others dial.
  std::string address() const;
  // Nobody else is let in, and nobody at all before the first call.
  void set_hosts(journal::JournalId journal, std::vector<journal::HostEntry> others);

  // Call review_keys() after a change.
  SegmentKeys& keys() { return keys_; }
  void choose(SegmentNames segments);
  // Judges the other hosts anew, and tells them what has changed.
  void review_keys();
  // Whether readings may pass. That stays the same while the connection lasts. One for the journal is let in
  // without the keys too, since two hosts that cannot share a copy must still agree on which of them goes on.
  bool shares_keys(ConnectionId connection) const { return links_.at(connection).shares_keys; }
  // A host with which this one is connected in that way.
  std::optional<journal::HostName> host_with_other_keys() const;
  // Of a connection on which readings pass, and that host has not proved the key of this chosen segment.
  const KeyExchange* exchange_without_proof(const journal::HostName& host, const std::string& segment) const;
  // All such segments.
  SegmentNames unproved_by(const journal::HostName& host) const;

  // Whether a host of this journal has called since the last time, whose entry may be missing or old.
  bool take_knock() { return std::exchange(has_knock_, false); }
  // For the calls of a listed host's Envoy.
  using HearEnvoy = std::function<Revision(const journal::Roster&)>;
  void on_envoy(HearEnvoy hear) { hear_envoy_ = std::move(hear); }
  // Takes new keys, and shuts out those that the campus has replaced. If it throws, nothing has changed.
  void reconfigure(NetworkSettings of_a_segment, const Campus& campus);
  // As for a TlsTransport.
  void drive(Machine& machine);
  void wake() { tls_.wake(); }

  // For requests that hosts pass to each other, which must not hold up the journal's messages. Such a
  // connection ends with the journal's, so it needs no sign of life of its own.
  Transport& for_requests() { return for_requests_; }
  void drive_requests(Machine& dialler, Machine& acceptor);

  ConnectionId dial(const Peer& peer) override { return call(peer.name, Purpose::journal); }
  void send(ConnectionId connection, ByteView bytes) override { send(connection, Parcel{false, bytes}); }
  void close(ConnectionId connection) override;
  void note_protocol_error(ConnectionId connection, std::string_view reason) override {
    tls_.note_protocol_error(connection, reason);
  }
  Transit transit(ConnectionId connection) const override { return tls_.transit(connection); }

 private:
  struct ForRequests final : Transport {
    explicit ForRequests(HostNetwork& owner) : network(owner) {}
    ConnectionId dial(const Peer& peer) override { return network.call(peer.name, Purpose::requests); }
    void send(ConnectionId connection, ByteView bytes) override { network.send(connection, bytes); }
    void close(ConnectionId connection) override { network.close(connection); }

    HostNetwork& network;
  };

  struct Link {
    bool is_dialled = false;
    Purpose purpose = Purpose::journal;
    bool is_greeted = false;  // And its machine has been told.
    journal::JournalId journal = 0;
    journal::HostName host;  // Of an accepted one, only from its greeting on.
    std::string segment;
    Bytes greeting;
    std::optional<KeyExchange> keys;  // From the greetings on.
    bool shares_keys = false;
    ParcelReader parcels;
    Micros greeting_due = never;
    ConnectionId ends_with = 0;
    std::optional<Revision> leads_under;  // For an envoy.

    bool is_known_to_machine() const { return purpose != Purpose::knock && (is_dialled || is_greeted); }
    bool has_other_outcome() const {
      return is_greeted && shares_keys != (keys->outcome() == KeyExchange::Verdict::accepted);
    }
  };

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  void listen_on(const Endpoint& endpoint, NetworkSettings settings);
  ConnectionId call(const journal::HostName& host, Purpose purpose);
  void knock(Micros now);
  void end(ConnectionId connection, Micros now);
  void greet(ConnectionId connection);
  // False if the call ends with the greetings.
  bool take_greeting(Link& link, const Greeting& greeting);
  // True once the greeting is whole, and the call goes on.
  bool take_opening(ConnectionId connection, ByteView& bytes, Micros now);
  void take_key_news(ConnectionId connection, ByteView news, Micros now);
  void review_keys(ConnectionId connection, Link& link);
  void read_keys(Micros now);
  void send(ConnectionId connection, const Parcel& parcel);
  bool is_listed(const Link& link) const;
  bool is_over(const Link& link, Micros now) const;
  Machine* machine_of(const Link& link) const;
  void note(std::string_view line);

  const journal::HostName self_;
  TlsTransport tls_;
  Endpoint listening_;
  ForRequests for_requests_{*this};
  Machine* machine_ = nullptr;
  Machine* request_dialler_ = nullptr;
  Machine* request_acceptor_ = nullptr;
  journal::JournalId journal_ = 0;
  std::vector<journal::HostEntry> others_;
  SegmentKeys keys_;
  Micros next_key_reading_ = 0;
  std::map<ConnectionId, Link> links_;
  Micros next_knock_ = 0;
  bool has_knock_ = false;
  HearEnvoy hear_envoy_;
  std::map<std::string, Micros, std::less<>> noted_at_;
};

}  // namespace grove::gateway
