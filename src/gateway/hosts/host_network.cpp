#include "gateway/hosts/host_network.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "io/deploy/node_address.h"
#include "io/net/socket.h"

namespace grove::gateway {
namespace {

using journal::HostEntry;

constexpr Micros greeting_patience = 5 * second;
// An install replaces the files without a word.
constexpr Micros key_reading_period = second;
// A host that is down is dialled for ever.
constexpr Micros least_gap_between_equal_notes = 600 * second;
// Room for a few of the longest records or requests.
constexpr std::size_t max_unsent_bytes = std::size_t{64} << 20;

// The host is empty if there is only a port.
Endpoint parse_copy_address(const std::string& address) {
  if (address.empty()) return {};
  if (int port = 0; absl::SimpleAtoi(address, &port) && port > 0 && port < UINT16_MAX)
    return {"", static_cast<std::uint16_t>(port)};
  const Endpoint endpoint = parse_address("--copy-address", address);
  if (!address.ends_with(fmt::format(":{}", endpoint.port)) || endpoint.host == "0.0.0.0" ||
      endpoint.host == "::") {
    throw UserError(fmt::format(
        R"(--copy-address is "{}": write the [HOST:]PORT at which the gateway's other hosts reach this one)",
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

HostNetwork::HostNetwork(EventLoop& loop, journal::HostName self, const NetworkSettings& of_a_segment,
                         const std::string& given_address, const std::string& last_address)
    : self_(std::move(self)), tls_(loop, {of_a_segment.credentials}, {.max_unsent_bytes = max_unsent_bytes}) {
  tls_.on_note([this](std::string_view line) { note(line); });
  tls_.drive(*this);
  const Endpoint given = parse_copy_address(given_address);
  try {
    Endpoint wanted = given.host.empty() ? parse_address("this host", last_address) : given;
    if (given.port != 0) wanted.port = given.port;
    listen_on(wanted, of_a_segment);
  } catch (const UserError&) {
    if (!given.host.empty()) throw;
    listen_on({host_towards_relays(of_a_segment), given.port}, of_a_segment);
  }
}

void HostNetwork::listen_on(const Endpoint& endpoint, NetworkSettings settings) {
  settings.listen = {endpoint};
  settings.peers.clear();
  tls_.reconfigure(std::move(settings));
  listening_ = endpoint;
}

std::string HostNetwork::address() const { return address_text({listening_.host, tls_.listening_port()}); }

void HostNetwork::set_hosts(journal::JournalId journal, std::vector<HostEntry> others) {
  journal_ = journal;
  others_ = std::move(others);
  next_knock_ = 0;
  wake();
}

void HostNetwork::choose(SegmentNames segments) {
  keys_.set_chosen(std::move(segments));
  next_key_reading_ = 0;
  wake();
}

void HostNetwork::read_keys(Micros now) {
  SegmentNames demanded;
  for (const auto& [connection, link] : links_) {
    if (link.keys) demanded.insert(link.keys->demanded().begin(), link.keys->demanded().end());
  }
  keys_.read_keys(demanded);
  next_key_reading_ = now + key_reading_period;
}

void HostNetwork::review_keys() {
  if (const Micros now = EventLoop::now(); now >= next_key_reading_) read_keys(now);
  for (auto& [connection, link] : links_) review_keys(connection, link);
}

void HostNetwork::review_keys(ConnectionId connection, Link& link) {
  const std::optional<KeyExchange::News> news = link.keys ? link.keys->review(keys_) : std::nullopt;
  if (!news) return;
  Bytes content;
  ByteWriter out(content);
  encode(out, *news);
  send(connection, Parcel{true, content});
  if (news->verdict != KeyExchange::Verdict::refused) return;
  const auto is_guarded = [&](const std::string& segment) { return keys_.guards(segment); };
  note(
      fmt::format("{} lacks the key of segment {}, or has another than this host. Install the newest bundles "
                  "on both",
                  link.host, *std::ranges::find_if(link.keys->unproved(), is_guarded)));
}

std::optional<journal::HostName> HostNetwork::host_with_other_keys() const {
  for (const auto& [connection, link] : links_) {
    if (link.is_greeted && !link.shares_keys) return link.host;
  }
  return std::nullopt;
}

const KeyExchange* HostNetwork::exchange_without_proof(const journal::HostName& host,
                                                       const std::string& segment) const {
  for (const auto& [connection, link] : links_) {
    if (link.shares_keys && link.host == host && link.keys->unproved().contains(segment)) return &*link.keys;
  }
  return nullptr;
}

SegmentNames HostNetwork::unproved_by(const journal::HostName& host) const {
  SegmentNames segments;
  for (const auto& [connection, link] : links_) {
    if (link.shares_keys && link.host == host)
      segments.insert(link.keys->unproved().begin(), link.keys->unproved().end());
  }
  return segments;
}

void HostNetwork::send(ConnectionId connection, const Parcel& parcel) {
  const auto link = links_.find(connection);
  // A connection whose other end has just lost its right to readings is about to end.
  if (link == links_.end() || (!parcel.is_about_keys && link->second.has_other_outcome())) return;
  tls_.send(connection, parcel.header());
  tls_.send(connection, parcel.content);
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

void HostNetwork::drive_requests(Machine& dialler, Machine& acceptor) {
  request_dialler_ = &dialler;
  request_acceptor_ = &acceptor;
  wake();
}

// Of two hosts only the first by name dials, and that one may not know of the other yet.
void HostNetwork::knock(Micros now) {
  if (now < next_knock_) return;
  next_knock_ = now + second;
  for (const HostEntry& other : others_) {
    const auto is_with_it = [&](const auto& each) { return each.second.host == other.name; };
    if (other.name < self_ && std::ranges::none_of(links_, is_with_it)) call(other.name, Purpose::knock);
  }
}

ConnectionId HostNetwork::call(const journal::HostName& host, Purpose purpose) {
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
                        .purpose = purpose,
                        .journal = journal_,
                        .host = entry.name,
                        .segment = entry.segment};
  greet(connection);
  return connection;
}

void HostNetwork::close(ConnectionId connection) {
  links_.erase(connection);
  tls_.close(connection);
}

void HostNetwork::end(ConnectionId connection, Micros now) {
  tls_.close(connection);
  on_closed(connection, now);
}

void HostNetwork::greet(ConnectionId connection) {
  const Link& link = links_.at(connection);
  Greeting greeting{journal_, self_, link.host, link.purpose};
  if (link.leads_under) greeting.roster.emplace().revision = *link.leads_under;
  tls_.send(connection, bytes_of(greeting));
}

bool HostNetwork::is_listed(const Link& link) const {
  const auto entry = std::ranges::find(others_, link.host, &HostEntry::name);
  return link.journal == journal_ && entry != others_.end() && entry->segment == link.segment;
}

bool HostNetwork::is_over(const Link& link, Micros now) const {
  return now >= link.greeting_due || link.has_other_outcome() ||
         (link.is_known_to_machine() && !is_listed(link)) ||
         (link.ends_with != 0 && !links_.contains(link.ends_with));
}

Machine* HostNetwork::machine_of(const Link& link) const {
  return link.purpose == Purpose::journal ? machine_ : link.is_dialled ? request_dialler_ : request_acceptor_;
}

bool HostNetwork::take_greeting(Link& link, const Greeting& greeting) {
  require_format(greeting.to == self_, "it asks for another host");
  require_format(!link.is_dialled || greeting.from == link.host, "another host has its address");
  link.journal = greeting.journal;
  link.host = greeting.from;
  require_format(journal_ == 0 || link.journal == 0 || link.journal == journal_,
                 "it is a host of another gateway");
  if (greeting.purpose == Purpose::knock || !is_listed(link)) {
    if (!link.is_dialled) link.purpose = Purpose::knock;
    has_knock_ |= !link.is_dialled && journal_ != 0;
    return false;
  }
  if (greeting.purpose == Purpose::envoy) {
    require_format(!link.is_dialled && hear_envoy_, "this host takes no such calls");
    link.purpose = Purpose::knock;
    link.leads_under = hear_envoy_(greeting.roster.value_or(journal::Roster()));
    return false;
  }
  if (!link.is_dialled) link.purpose = greeting.purpose;
  require_format(machine_of(link) != nullptr, "this host takes no such calls");
  if (link.purpose == Purpose::requests) {
    for (const auto& [connection, other] : links_) {
      if (other.is_greeted && other.purpose == Purpose::journal && other.host == link.host)
        link.ends_with = connection;
    }
    require_format(link.ends_with != 0, "it passes requests on, but takes no part in the journal");
  }
  return true;
}

bool HostNetwork::take_opening(ConnectionId connection, ByteView& bytes, Micros now) {
  Link& link = links_.at(connection);
  const std::optional<Greeting> greeting = gather_greeting(link.greeting, bytes);
  if (!greeting) return false;
  const bool goes_on = take_greeting(link, *greeting);
  if (!link.is_dialled) greet(connection);
  if (!goes_on) {
    end(connection, now);
    return false;
  }
  const Bytes secret = tls_.binding(connection);
  require_format(!secret.empty(), "its connection has ended");
  link.keys.emplace(secret, link.is_dialled, link.segment);
  if (now >= next_key_reading_) read_keys(now);
  review_keys(connection, link);
  return true;
}

void HostNetwork::take_key_news(ConnectionId connection, ByteView news, Micros now) {
  Link& link = links_.at(connection);
  const SegmentNames demanded = link.keys->demanded();
  ByteReader in(news);
  link.keys->hear(decoded<KeyExchange::News>(in));
  if (link.keys->demanded() != demanded || now >= next_key_reading_) read_keys(now);
  review_keys(connection, link);
  const KeyExchange::Verdict outcome = link.keys->outcome();
  if (link.is_greeted || outcome == KeyExchange::Verdict::undecided) return;
  const bool shares_keys = outcome == KeyExchange::Verdict::accepted;
  if (!shares_keys && link.purpose == Purpose::requests) return end(connection, now);
  link.is_greeted = true;
  link.shares_keys = shares_keys;
  link.greeting_due = never;
  machine_of(link)->on_connected(connection, {Peer::Role::source, link.host}, now);
}

void HostNetwork::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (peer.role != Peer::Role::source) return tls_.close(connection);
  Link& link = links_[connection];
  link.segment = peer.name;
  link.greeting_due = now + greeting_patience;
}

void HostNetwork::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (!links_.at(connection).keys && !take_opening(connection, bytes, now)) return;
  // A machine may close the connection at any parcel.
  for (auto found = links_.end(); (found = links_.find(connection)) != links_.end();) {
    Link& link = found->second;
    if (link.has_other_outcome()) return end(connection, now);
    const std::optional<Parcel> parcel = link.parcels.next(bytes);
    if (!parcel) return;
    if (parcel->is_about_keys) {
      take_key_news(connection, parcel->content, now);
    } else {
      require_format(link.is_greeted && !is_over(link, now), "it takes no part in the journal any more");
      machine_of(link)->on_bytes(connection, parcel->content, now);
    }
  }
}

void HostNetwork::on_closed(ConnectionId connection, Micros now) {
  const auto link = links_.extract(connection);
  if (link && link.mapped().is_known_to_machine()) machine_of(link.mapped())->on_closed(connection, now);
}

Micros HostNetwork::poll(Micros now) {
  const auto has_ended = [&](const auto& entry) { return is_over(entry.second, now); };
  review_keys();
  Micros due = next_key_reading_;
  for (Machine* const machine : {machine_, request_dialler_, request_acceptor_}) {
    for (auto ended = links_.end(); (ended = std::ranges::find_if(links_, has_ended)) != links_.end();) {
      end(ended->first, now);
    }
    if (machine != nullptr) due = std::min(due, machine->poll(now));
  }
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
