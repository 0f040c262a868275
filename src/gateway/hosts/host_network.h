#pragma once

#include <map>
#include <set>

#include "gateway/hosts/greeting.h"
#include "gateway/hosts/key_proofs.h"
#include "io/net/tls_transport.h"

namespace grove {
struct Campus;
}

namespace grove::gateway {

// The connections among a journal's hosts. To the machine, a host is Peer{Peer::Role::source, its name}.
// Each end proves its segment by TLS, and then names the journal and both hosts in a greeting.
// Either may then ask for proofs of further segments' keys.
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
  // From now on a host is let in only with the keys of these segments, as far as this machine has them.
  void demand_keys(KeyProofs proofs, std::vector<std::string> segments);
  // They have a copy already, and must get back in while new keys have reached only some hosts.
  void note_members(const journal::Roster& roster);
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
  void send(ConnectionId connection, ByteView bytes) override { tls_.send(connection, bytes); }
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
    bool is_greeted = false;
    journal::JournalId journal = 0;
    journal::HostName host;  // Of an accepted one, only once it is greeted.
    std::string segment;
    Bytes greeting;
    std::vector<std::string> demanded;  // The segments whose keys it has been asked to prove.
    bool awaits_proofs = false;
    Bytes proofs;
    Micros greeting_due = never;
    ConnectionId ends_with = 0;
    std::optional<Revision> leads_under;  // For an envoy.

    bool is_known_to_machine() const { return purpose != Purpose::knock && (is_dialled || is_greeted); }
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
  // Takes what precedes the machine's bytes. True once that is all.
  bool take_opening(ConnectionId connection, ByteView& bytes, Micros now);
  Bytes proof_context(ConnectionId connection, bool is_of_dialler) const;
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
  std::optional<KeyProofs> proofs_;
  std::vector<std::string> guarded_;
  std::set<journal::HostName> known_members_;  // Of this journal, since this host's start.
  // The hosts that it knew at its start, and has not met since with this release. 0.8.0 can prove nothing.
  std::optional<std::set<journal::HostName>> may_be_of_0_8_;
  std::map<ConnectionId, Link> links_;
  Micros next_knock_ = 0;
  bool has_knock_ = false;
  HearEnvoy hear_envoy_;
  std::map<std::string, Micros, std::less<>> noted_at_;
};

}  // namespace grove::gateway
