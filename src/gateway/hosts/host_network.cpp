#include "gateway/hosts/host_network.h"

#include <spdlog/spdlog.h>

#include "base/assert.h"
#include "io/deploy/node_address.h"
#include "io/net/socket.h"

namespace grove::gateway {
namespace {

using journal::HostEntry;

constexpr Micros greeting_patience = 5 * second;
// A host that is down is dialled for ever.
constexpr Micros least_gap_between_equal_notes = 600 * second;
// Room for a few of the journal's longest records.
constexpr std::size_t max_unsent_bytes = std::size_t{64} << 20;

// It follows one byte with its length.
struct Greeting {
  journal::JournalId journal = 0;
  journal::HostName from;
  journal::HostName to;
  bool is_knock = false;

  GROVE_FIELDS(journal, from, to, is_knock)
};

// Moves the start of `bytes` to `greeting`, and returns whether that is whole.
bool gather(Bytes& greeting, ByteView& bytes) {
  const auto is_whole = [&] { return !greeting.empty() && greeting.size() > greeting.front(); };
  for (; !bytes.empty() && !is_whole(); bytes = bytes.subspan(1)) greeting.push_back(bytes.front());
  return is_whole();
}

Endpoint parse_copy_address(const std::string& address) {
  const Endpoint endpoint = parse_address("--copy-address", address);
  if (!address.ends_with(fmt::format(":{}", endpoint.port)) || endpoint.host == "0.0.0.0" ||
      endpoint.host == "::") {
    throw UserError(fmt::format(
        R"(--copy-address is "{}": write the HOST:PORT at which the gateway's other hosts reach this one)",
        address));
  }
  return endpoint;
}

std::string host_towards_relays(const NetworkSettings& settings) {
  std::string relay_here;
  std::string failure = "the segment has no relay";
  for (const auto& [relay, endpoint] : settings.peers) {
    // A lab's links are in namespaces of their own, and its processes outside them.
    if (!endpoint.network_namespace.empty()) return "127.0.0.1";
    try {
      if (const std::optional<std::string> host = local_host_towards(endpoint)) return *host;
      // Its name leads to loopback here, but is how other machines find this one.
      relay_here = endpoint.host;
    } catch (const UserError& error) {
      failure = error.what();
    }
  }
  if (!relay_here.empty()) return relay_here;
  throw UserError(
      fmt::format("cannot tell this machine's address: {}. Give --copy-address HOST:PORT", failure));
}

}  // namespace

HostNetwork::HostNetwork(EventLoop& loop, journal::HostName self, NetworkSettings of_a_segment,
                         const std::string& given_address, const std::string& last_address)
    : self_(std::move(self)), tls_(loop, {of_a_segment.credentials}, {.max_unsent_bytes = max_unsent_bytes}) {
  tls_.on_note([this](std::string_view line) { note(line); });
  tls_.drive(*this);
  if (!given_address.empty()) {
    listen_on(parse_copy_address(given_address), std::move(of_a_segment));
    return;
  }
  try {
    listen_on(parse_copy_address(last_address), of_a_segment);
  } catch (const UserError&) {
    listen_on({host_towards_relays(of_a_segment)}, of_a_segment);
  }
}

void HostNetwork::listen_on(const Endpoint& endpoint, NetworkSettings settings) {
  settings.listen = {endpoint};
  settings.peers.clear();
  tls_.reconfigure(std::move(settings));
  listening_ = endpoint;
}

std::string HostNetwork::address() const {
  const bool is_ipv6 = listening_.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? '[' + listening_.host + ']' : listening_.host, tls_.listening_port());
}

void HostNetwork::set_hosts(journal::JournalId journal, std::vector<HostEntry> others) {
  journal_ = journal;
  others_ = std::move(others);
  next_knock_ = 0;
  wake();
}

void HostNetwork::reconfigure(NetworkSettings of_a_segment, const Campus& campus) {
  for (const Segment& segment : campus.segments) {
    if (segment.key_generation == 0) continue;
    std::uint32_t& generation = of_a_segment.key_generations[{Peer::Role::source, segment.name}];
    generation = std::max(generation, segment.key_generation);
  }
  listen_on(listening_, std::move(of_a_segment));
}

void HostNetwork::drive(Machine& machine) {
  machine_ = &machine;
  wake();
}

ConnectionId HostNetwork::dial(const Peer& peer) { return call(peer.name, false); }

// Of two hosts only the first by name dials, and that one may not know of the other yet.
void HostNetwork::knock(Micros now) {
  if (now < next_knock_) return;
  next_knock_ = now + second;
  for (const HostEntry& other : others_) {
    const auto is_with_it = [&](const auto& each) { return each.second.host == other.name; };
    if (other.name < self_ && std::ranges::none_of(links_, is_with_it)) call(other.name, true);
  }
}

ConnectionId HostNetwork::call(const journal::HostName& host, bool is_knock) {
  const Peer peer{Peer::Role::source, host};
  const auto found = std::ranges::find(others_, peer.name, &HostEntry::name);
  const HostEntry entry = found == others_.end() ? HostEntry{peer.name} : *found;
  ConnectionId connection = 0;
  try {
    connection = tls_.dial_at({Peer::Role::source, entry.segment}, parse_address(entry.name, entry.address));
  } catch (const UserError&) {
    connection = tls_.dial(peer);  // It fails soon, for want of an address.
  }
  links_[connection] = {.is_dialled = true,
                        .is_knock = is_knock,
                        .journal = journal_,
                        .host = entry.name,
                        .segment = entry.segment};
  greet(connection, entry.name);
  return connection;
}

void HostNetwork::close(ConnectionId connection) {
  links_.erase(connection);
  tls_.close(connection);
}

void HostNetwork::greet(ConnectionId connection, const journal::HostName& host) {
  Bytes bytes{0};
  ByteWriter out(bytes);
  encode(out, Greeting{journal_, self_, host, links_.at(connection).is_knock});
  GROVE_ASSERT(bytes.size() - 1 <= UINT8_MAX);
  bytes.front() = static_cast<std::uint8_t>(bytes.size() - 1);
  tls_.send(connection, bytes);
}

bool HostNetwork::is_listed(const Link& link) const {
  const auto entry = std::ranges::find(others_, link.host, &HostEntry::name);
  return link.journal == journal_ && entry != others_.end() && entry->segment == link.segment;
}

void HostNetwork::take_greeting(Link& link) {
  ByteReader in(ByteView(link.greeting).subspan(1));
  const auto greeting = decoded<Greeting>(in);
  require_format(greeting.to == self_, "it asks for another host");
  require_format(!link.is_dialled || greeting.from == link.host, "another host has its address");
  link.journal = greeting.journal;
  link.host = greeting.from;
  link.is_knock = !link.is_dialled && journal_ != 0 && link.journal == journal_ &&
                  (greeting.is_knock || !is_listed(link));
  has_knock_ |= link.is_knock;
  require_format(link.is_knock || (machine_ != nullptr && is_listed(link)),
                 "it is not known as a host of this gateway");
  link.is_greeted = true;
  link.greeting_due = never;
}

void HostNetwork::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (peer.role != Peer::Role::source) return tls_.close(connection);
  Link& link = links_[connection];
  link.segment = peer.name;
  link.greeting_due = now + greeting_patience;
}

void HostNetwork::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (Link& link = links_.at(connection); !link.is_greeted) {
    if (!gather(link.greeting, bytes)) return;
    take_greeting(link);
    if (link.is_knock) return close(connection);
    if (!link.is_dialled) greet(connection, link.host);
    machine_->on_connected(connection, {Peer::Role::source, link.host}, now);
  }
  if (!bytes.empty() && links_.contains(connection)) machine_->on_bytes(connection, bytes, now);
}

void HostNetwork::on_closed(ConnectionId connection, Micros now) {
  const auto link = links_.extract(connection);
  if (link && link.mapped().is_known_to_machine()) machine_->on_closed(connection, now);
}

Micros HostNetwork::poll(Micros now) {
  const auto is_over = [&](const auto& entry) {
    const Link& link = entry.second;
    return now >= link.greeting_due || (link.is_known_to_machine() && !is_listed(link));
  };
  for (auto over = links_.end(); (over = std::ranges::find_if(links_, is_over)) != links_.end();) {
    tls_.close(over->first);
    on_closed(over->first, now);
  }
  Micros due = machine_ != nullptr ? machine_->poll(now) : never;
  knock(now);
  for (const auto& [connection, link] : links_) due = std::min(due, link.greeting_due);
  return due;
}

void HostNetwork::note(std::string_view line) {
  const Micros now = EventLoop::now();
  std::erase_if(noted_at_,
                [&](const auto& entry) { return now - entry.second > least_gap_between_equal_notes; });
  if (noted_at_.emplace(line, now).second) spdlog::info("among the gateway's hosts: {}", line);
}

}  // namespace grove::gateway
