#include "io/net/tls_transport.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "io/keys/identity.h"
#include "io/net/connection.h"
#include "io/net/listener.h"

namespace grove {
namespace {

constexpr Micros least_gap_between_notes = 250 * millisecond;
constexpr std::size_t max_noted_failures = 8;
// The lag is a mean over about this many reads.
constexpr Micros lag_memory = 8;

}  // namespace

class TlsTransport::State final : private Connection::Owner, private Listener::Owner {
 public:
  State(EventLoop& loop, const TransportLimits& limits) : limits(limits), loop_(loop) {}

  void configure(NetworkSettings settings) {
    TlsContext context = load_tls_context(settings.credentials);
    std::vector<std::shared_ptr<Listener>> wanted;
    for (const Endpoint& endpoint : settings.listen) {
      const auto kept = std::ranges::find_if(listeners, [&](auto& old) { return old->listens_on(endpoint); });
      Listener::Owner& owner = *this;
      wanted.push_back(kept != listeners.end() ? *kept : std::make_shared<Listener>(loop_, endpoint, owner));
    }
    listeners = std::move(wanted);
    context_ = std::move(context);
    std::erase_if(routes_, [&](const auto& route) { return !settings.peers.contains(route.first); });
    for (const auto& [peer, endpoint] : settings.peers) routes_[peer].lead_to(endpoint);
    key_generations_ = std::move(settings.key_generations);
    for (const auto& [id, connection] : connections_) connection->check_key_again();
  }

  void wake() { poll_timer_.set(0); }

  ConnectionId dial(const Peer& peer) {
    Connection& connection = add_connection();
    const auto route = routes_.find(peer);
    connection.dial(peer, route == routes_.end() ? nullptr : route->second.addresses);
    return connection.id();
  }

  ConnectionId dial_at(const Peer& peer, const Endpoint& endpoint) {
    Route& route = given_routes_[{endpoint.host, endpoint.port}];
    route.lead_to(endpoint);
    Connection& connection = add_connection();
    connection.dial(peer, route.addresses);
    return connection.id();
  }

  void send(ConnectionId id, ByteView bytes) {
    Connection* connection = find(id);
    if (connection == nullptr || !connection->queue(bytes)) return;
    unflushed_.push_back(connection);
    if (!polling_) wake();
  }

  void close(ConnectionId id) {
    if (Connection* connection = find(id)) {
      connection->flush();
      remove(*connection);
    }
  }

  void hang_up() {
    listeners.clear();
    while (!connections_.empty()) remove(*connections_.begin()->second);
  }

  void note_protocol_error(ConnectionId id, std::string_view reason) {
    if (const Connection* connection = find(id))
      note(fmt::format("{} broke the protocol: {}", describe(connection->peer()), reason));
  }

  void doze(ConnectionId awaited, Micros until) {
    const Connection* connection = find(awaited);
    if (connection == nullptr) return;
    loop_.doze(connection->socket().get(), until);
    dozed_until_ = until;
  }

  Transit transit(ConnectionId id) {
    const Connection* connection = find(id);
    return connection != nullptr ? connection->transit() : Transit{};
  }

  Bytes binding(ConnectionId id) {
    const Connection* connection = find(id);
    return connection != nullptr ? connection->binding() : Bytes();
  }

  TransportLimits limits;
  Machine* machine = nullptr;
  Micros lag = 0;
  Micros gathering = 0;
  std::function<void(std::string_view)> write_note;
  std::vector<std::shared_ptr<Listener>> listeners;

 private:
  struct Route {
    std::shared_ptr<KnownAddresses> addresses;
    std::vector<std::string> noted_failures;  // The latest, since each address of a name has its own.

    // What is known of an endpoint stays for as long as that is the same.
    void lead_to(const Endpoint& endpoint) {
      const auto parts = [](const Endpoint& of) { return std::tie(of.host, of.port, of.network_namespace); };
      if (!addresses || parts(addresses->endpoint()) != parts(endpoint))
        *this = {std::make_shared<KnownAddresses>(endpoint), {}};
    }
  };

  Connection* find(ConnectionId id) {
    const auto found = connections_.find(id);
    return found == connections_.end() ? nullptr : found->second.get();
  }

  Connection& add_connection() {
    const ConnectionId id = ++last_id_;
    Connection::Owner& owner = *this;
    return *(connections_[id] = std::make_unique<Connection>(id, loop_, owner, limits, context_));
  }

  // Its own code may be running, so the connection is destroyed only after the next poll.
  void remove(Connection& connection) {
    connection.close();
    std::erase(strangers_, &connection);
    if (const auto named = accepted_.find(connection.peer()); named != accepted_.end()) {
      named->second.erase(connection.id());
      if (named->second.empty()) accepted_.erase(named);
    }
    closed_.push_back(std::move(connections_.extract(connection.id()).mapped()));
    if (!polling_) wake();
  }

  void poll() {
    if (machine != nullptr) {
      polling_ = true;
      const Micros next = machine->poll(EventLoop::now());
      polling_ = false;
      poll_timer_.set(std::min(next, poll_timer_.due()));
    }
    for (Connection* connection : unflushed_) connection->flush();
    unflushed_.clear();
    closed_.clear();
  }

  bool make_room(bool out_of_descriptors) override {
    if (!out_of_descriptors && strangers_.size() < limits.max_strangers) return true;
    if (out_of_descriptors) note("cannot accept connections: out of file descriptors");
    if (strangers_.empty()) return false;
    auto victim = std::ranges::find_if_not(strangers_, &Connection::answered);
    if (victim == strangers_.end()) {
      victim = strangers_.begin();
      if (EventLoop::now() - (*victim)->started() < limits.stranger_grace) return false;
    }
    remove(**victim);
    return true;
  }

  void on_accepted(Descriptor socket) override {
    strangers_.push_back(&add_connection());
    strangers_.back()->accept(std::move(socket));
  }

  const TlsContext& newest_context() const override { return context_; }

  Micros gathering_time() const override { return gathering; }

  bool is_shut_out(const Peer& peer, std::uint32_t key_generation) const override {
    const auto current = key_generations_.find(peer);
    return current != key_generations_.end() && key_generation < current->second;
  }

  void on_authenticated(Connection& connection) override {
    if (!connection.dialled()) admit(connection);
    if (connections_.size() <= limits.max_connections_with_buffers) connection.keep_buffers();
    if (const auto route = routes_.find(connection.peer()); route != routes_.end()) {
      route->second.noted_failures.clear();
    }
    unflushed_.push_back(&connection);
    wake();
    machine->on_connected(connection.id(), connection.peer(), EventLoop::now());
  }

  void admit(Connection& connection) {
    std::erase(strangers_, &connection);
    if (connection.peer().role == Peer::Role::source) return;
    std::set<ConnectionId>& namesakes = accepted_[connection.peer()];
    if (namesakes.size() >= limits.max_connections_per_node) {
      on_failed(*find(*namesakes.begin()), "it has too many connections");
    }
    accepted_[connection.peer()].insert(connection.id());
  }

  void on_plaintext(Connection& connection, ByteView plaintext, Micros waited) override {
    const Micros now = EventLoop::now();
    // A doze is a wait by choice.
    lag += (std::min(waited, std::max<Micros>(now - dozed_until_, 0)) - lag) / lag_memory;
    wake();
    try {
      machine->on_bytes(connection.id(), plaintext, now);
    } catch (const MalformedInput& error) {
      connection.fail_soon(error.what());
    }
  }

  void on_failed(Connection& connection, const std::string& reason) override {
    if (write_note) note_failure(connection, reason);
    remove(connection);
    if (connection.dialled() || connection.authenticated())
      machine->on_closed(connection.id(), EventLoop::now());
  }

  void note_failure(const Connection& connection, const std::string& reason) {
    if (connection.authenticated()) {
      note(fmt::format("lost {}: {}", describe(connection.peer()), reason));
    } else if (!connection.dialled()) {
      note(fmt::format("turned away {}: {}", remote_host(connection.socket()), reason));
    } else {
      // A neighbour that stays down is dialled for ever, and noted once.
      const auto route = routes_.find(connection.peer());
      if (route != routes_.end() && std::ranges::count(route->second.noted_failures, reason) > 0) return;
      const bool noted = note(fmt::format("cannot reach {}: {}", describe(connection.peer()), reason));
      if (!noted || route == routes_.end()) return;
      std::vector<std::string>& failures = route->second.noted_failures;
      if (failures.size() == max_noted_failures) failures.erase(failures.begin());
      failures.push_back(reason);
    }
  }

  bool note(std::string_view line) {
    if (!write_note || EventLoop::now() < next_note_) return false;
    next_note_ = EventLoop::now() + least_gap_between_notes;
    write_note(line);
    return true;
  }

  EventLoop& loop_;
  Timer poll_timer_{loop_, [this] { poll(); }};
  bool polling_ = false;
  std::unordered_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> unflushed_;
  std::vector<std::unique_ptr<Connection>> closed_;
  std::vector<Connection*> strangers_;  // Oldest first.
  std::map<Peer, std::set<ConnectionId>> accepted_;
  std::map<Peer, Route> routes_;
  std::map<std::pair<std::string, std::uint16_t>, Route> given_routes_;
  std::map<Peer, std::uint32_t> key_generations_;
  TlsContext context_;
  ConnectionId last_id_ = 0;
  Micros next_note_ = 0;
  Micros dozed_until_ = 0;
};

TlsTransport::TlsTransport(EventLoop& loop, NetworkSettings settings, TransportLimits limits)
    : state_(std::make_unique<State>(loop, limits)) {
  state_->configure(std::move(settings));
}

TlsTransport::~TlsTransport() = default;

void TlsTransport::drive(Machine& machine) {
  state_->machine = &machine;
  wake();
}

void TlsTransport::wake() { state_->wake(); }

void TlsTransport::reconfigure(NetworkSettings settings) { state_->configure(std::move(settings)); }

void TlsTransport::hang_up() { state_->hang_up(); }

void TlsTransport::set_limits(const TransportLimits& limits) { state_->limits = limits; }

void TlsTransport::on_note(std::function<void(std::string_view)> note) {
  state_->write_note = std::move(note);
}

std::uint16_t TlsTransport::listening_port(std::size_t index) const {
  return state_->listeners.at(index)->port();
}

ConnectionId TlsTransport::dial(const Peer& peer) { return state_->dial(peer); }

ConnectionId TlsTransport::dial_at(const Peer& peer, const Endpoint& endpoint) {
  return state_->dial_at(peer, endpoint);
}

void TlsTransport::send(ConnectionId connection, ByteView bytes) { state_->send(connection, bytes); }

void TlsTransport::close(ConnectionId connection) { state_->close(connection); }

void TlsTransport::note_protocol_error(ConnectionId connection, std::string_view reason) {
  state_->note_protocol_error(connection, reason);
}

void TlsTransport::doze(ConnectionId awaited, Micros until) { state_->doze(awaited, until); }

void TlsTransport::set_gathering_time(Micros time) { state_->gathering = time; }

Transit TlsTransport::transit(ConnectionId connection) const { return state_->transit(connection); }

Bytes TlsTransport::binding(ConnectionId connection) const { return state_->binding(connection); }

Micros TlsTransport::lag() const { return state_->lag; }

Micros TlsTransport::processor_time() const {
  static_assert(CLOCKS_PER_SEC == second);
  return std::clock();
}

}  // namespace grove
