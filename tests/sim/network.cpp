#include "sim/network.h"

#include <cmath>
#include <utility>

namespace grove::sim {
namespace {

constexpr Micros dial_patience = 1500 * millisecond;
constexpr std::size_t max_unread_bytes = std::size_t{16} << 20;
constexpr unsigned max_polls_at_once = 10'000;

}  // namespace

void Host::start(Machine& machine) {
  machine_ = &machine;
  paused_ = false;
  wake();
}

void Host::crash(bool peers_notice) {
  machine_ = nullptr;
  for (const ConnectionId connection : std::exchange(connections_, {})) {
    if (peers_notice) network_.post(connection ^ 1, Network::Kind::closed, 0);
    network_.ends_.erase(connection);
  }
}

void Host::set_paused(bool paused) {
  paused_ = paused;
  if (paused) return;
  network_.release_held();
  wake();
}

void Host::wake(Micros time) {
  time = std::max(time, network_.now());
  if (time >= poll_at_) return;
  poll_at_ = time;
  network_.at(time, [this, time] { poll(time); });
}

void Host::poll(Micros time) {
  if (poll_at_ != time) return;
  poll_at_ = never;
  if (!running()) return;
  polls_at_once_ = std::exchange(last_poll_, time) == time ? polls_at_once_ + 1 : 0;
  if (polls_at_once_ > max_polls_at_once) throw Violation(identity_.name + " spins");
  wake(machine_->poll(time));
}

ConnectionId Host::dial(const Peer& peer) {
  const ConnectionId connection = std::exchange(network_.next_connection_, network_.next_connection_ + 2);
  network_.open_end(connection, *this, peer);
  Host& far = *network_.listeners_.at(peer);
  const Network::Path& out = network_.path(identity_, peer);
  if (out.cut || network_.path(peer, identity_).cut || (far.up() && !far.running())) {
    network_.after(dial_patience, [this, connection] {
      if (!connections_.contains(connection)) return;
      close(connection);
      machine_->on_closed(connection, network_.now());
      wake();
    });
  } else if (!far.up()) {
    network_.post(connection, Network::Kind::closed, out.delay);
  } else {
    network_.open_end(connection ^ 1, far, identity_);
    network_.post(connection, Network::Kind::connected, 3 * out.delay);
    network_.post(connection ^ 1, Network::Kind::connected, 4 * out.delay);
  }
  return connection;
}

void Host::send(ConnectionId connection, ByteView bytes) {
  if (!connections_.contains(connection)) return;
  Bytes changed;
  if (network_.meddler_ != nullptr) {
    changed.assign(bytes.begin(), bytes.end());
    network_.meddler_->on_send(identity_, network_.ends_.at(connection).peer, connection ^ 1, changed);
    bytes = changed;
  }
  if (bytes.empty()) return;
  const std::size_t split = network_.random_.one_in(8) ? network_.random_.below(bytes.size()) : 0;
  if (split > 0) network_.post(connection ^ 1, Network::Kind::bytes, 0, bytes.first(split));
  network_.post(connection ^ 1, Network::Kind::bytes, 0, bytes.subspan(split));
}

void Host::note_protocol_error(ConnectionId /*connection*/, std::string_view reason) {
  if (!network_.was_meddled_with_)
    throw Violation(identity_.name + " sees a protocol error: " + std::string(reason));
}

Transit Host::transit(ConnectionId connection) const {
  const auto far = network_.ends_.find(connection ^ 1);
  if (far == network_.ends_.end() || far->second.inbox.empty()) return {};
  const Network::End& end = far->second;
  if (end.inbound->cut) return {end.inbox_bytes};
  const Micros left = std::max<Micros>(end.inbox.back().due - network_.now(), 0);
  std::size_t bytes = 0;
  for (const Network::Delivery& delivery : end.inbox)
    bytes += delivery.due > network_.now() ? delivery.bytes.size() : 0;
  // A long write arrives packet by packet.
  return {std::min(bytes, static_cast<std::size_t>(static_cast<double>(left) * end.inbound->mbps / 8))};
}

void Host::close(ConnectionId connection) {
  if (connections_.erase(connection) == 0) return;
  if (network_.meddler_ != nullptr && network_.reading_ != 0)
    network_.meddler_->on_rejected(connection, network_.reading_);
  network_.ends_.erase(connection);
  network_.post(connection ^ 1, Network::Kind::closed, 0);
}

Host& Network::add_host(Peer identity) {
  Host& host = hosts_.emplace_back(*this, std::move(identity));
  listeners_[host.identity()] = &host;
  return host;
}

void Network::open_end(ConnectionId id, Host& owner, const Peer& peer) {
  ends_[id] = {&owner, peer, &path(peer, owner.identity())};
  owner.connections_.insert(id);
}

void Network::post(ConnectionId to, Kind kind, Micros extra_delay, ByteView bytes) {
  const auto found = ends_.find(to);
  if (found == ends_.end()) return;
  End& end = found->second;
  Path& path = *end.inbound;
  const std::size_t wire_bytes = bytes.size() + 22 + 66 * (bytes.size() / 1448 + 1);
  path.sent_bytes += wire_bytes;
  path.busy_until =
      std::max(path.busy_until, now_) + std::llround(static_cast<double>(wire_bytes) * 8 / path.mbps);
  Micros due = path.busy_until + path.delay + random_.between(0, path.delay) + extra_delay;
  if (!end.inbox.empty()) due = std::max(due, end.inbox.back().due);
  end.inbox.push_back({kind, due, Bytes(bytes.begin(), bytes.end())});
  end.inbox_bytes += bytes.size();
  if (end.inbox_bytes > max_unread_bytes)
    throw Violation("a queue to " + end.owner->identity().name + " overflows");
  at(due, [this, to] { deliver(to); });
}

void Network::deliver(ConnectionId id) {
  for (auto found = ends_.find(id); found != ends_.end(); found = ends_.find(id)) {
    End& end = found->second;
    if (end.inbox.empty() || end.inbox.front().due > now_) return;
    Host& owner = *end.owner;
    if (end.inbound->cut || !owner.running()) {
      held_.insert(id);
      return;
    }
    const Delivery delivery = std::move(end.inbox.front());
    end.inbox.pop_front();
    end.inbox_bytes -= delivery.bytes.size();
    if (delivery.kind == Kind::connected) {
      owner.machine_->on_connected(id, Peer(end.peer), now_);
    } else if (delivery.kind == Kind::bytes) {
      reading_ = id;
      owner.machine_->on_bytes(id, delivery.bytes, now_);
      reading_ = 0;
    } else {
      owner.close(id);
      owner.machine_->on_closed(id, now_);
    }
    owner.wake();
  }
}

void Network::release_held() {
  for (const ConnectionId id : std::exchange(held_, {})) at(now_, [this, id] { deliver(id); });
}

void Network::at(Micros time, std::function<void()> action) {
  events_.push({time, next_order_++, std::move(action)});
}

void Network::run_until(Micros time) {
  while (!events_.empty() && events_.top().time <= time) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    event.action();
  }
  now_ = time;
}

}  // namespace grove::sim
