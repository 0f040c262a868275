#include "sim/network.h"

#include <cmath>
#include <utility>

namespace grove::sim {
namespace {

constexpr Micros dial_patience = 1500 * millisecond;
constexpr std::size_t max_unread_bytes = std::size_t{16} << 20;
constexpr Micros retransmission_timeout = 200 * millisecond;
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
  set_timer();
}

// Most times to wake are soon replaced by earlier ones, so a timer is set only if none rings before it.
void Host::set_timer() {
  if (poll_at_ >= (timers_.empty() ? never : timers_.back())) return;
  timers_.push_back(poll_at_);
  network_.at(poll_at_, [this] {
    timers_.pop_back();
    poll_at_ == network_.now() ? poll(poll_at_) : set_timer();
  });
}

Micros Host::processor_time() const { return is_busy_ ? network_.now() : 0; }

Micros Host::next_turn() {
  if (stall_ > 0) return turn_ = (network_.now() + stall_ - 1) / stall_ * stall_;
  if (processor_wait_ == 0) return network_.now();
  if (turn_ < network_.now()) {
    Random& random = network_.random_;
    turn_ = network_.now() + random.between(0, processor_wait_ * (random.one_in(20) ? 10 : 3) / 2);
  }
  return turn_;
}

void Host::poll(Micros time) {
  poll_at_ = never;
  if (!running()) return;
  if (next_turn() > time) return wake(turn_);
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
  const auto has_gap = [&](auto end) {
    const auto is_behind_gap = [&](const Network::Delivery& delivery) {
      return delivery.timeout == 0 && delivery.first_due <= network_.now() && network_.now() < delivery.due;
    };
    return end != network_.ends_.end() && std::ranges::any_of(end->second.inbox, is_behind_gap);
  };
  const bool is_mending = has_gap(far) || has_gap(network_.ends_.find(connection));
  const auto own = network_.ends_.find(connection);
  const Micros round_trip = own == network_.ends_.end() ? 0 : own->second.inbound->round_trip;
  if (far == network_.ends_.end() || far->second.inbox.empty())
    return {.is_mending = is_mending, .round_trip = round_trip};
  const Network::End& end = far->second;
  if (end.inbound->cut) return {.undelivered_bytes = end.inbox_bytes, .round_trip = round_trip};
  const Micros left = std::max<Micros>(end.inbox.back().due - network_.now(), 0);
  std::size_t bytes = 0;
  for (const Network::Delivery& delivery : end.inbox)
    bytes += delivery.due > network_.now() ? delivery.bytes.size() : 0;
  // A long write arrives packet by packet.
  return {std::min(bytes, static_cast<std::size_t>(static_cast<double>(left) * end.inbound->mbps / 8)), true,
          is_mending, round_trip};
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
  const Micros first_due = path.busy_until + path.delay + random_.between(0, path.delay) + extra_delay;
  const bool is_lost = path.loses_one_in > 0 && random_.below(path.loses_one_in) <= bytes.size() / 1448;
  const Micros timeout = is_lost ? first_due + retransmission_timeout : 0;
  const Micros due = std::max({first_due, timeout, end.inbox.empty() ? 0 : end.inbox.back().due});
  end.inbox.push_back({kind, due, Bytes(bytes.begin(), bytes.end()), first_due, timeout});
  if (path.loses_one_in > 0 && !is_lost) send_again(to, end);
  end.inbox_bytes += bytes.size();
  if (end.inbox_bytes > max_unread_bytes)
    throw Violation("a queue to " + end.owner->identity().name + " overflows");
  at(due, [this, to] { deliver(to); });
}

// A later packet shows the gap, and TCP fills it at once. If that copy is lost too, only its timer helps.
void Network::send_again(ConnectionId to, End& end) {
  const Micros shown_at = end.inbox.back().first_due;
  Micros due = 0;
  for (Delivery& delivery : end.inbox) {
    if (delivery.timeout > shown_at && !std::exchange(delivery.is_resent, true)) {
      delivery.timeout = shown_at + 2 * end.inbound->delay;
      if (random_.one_in(end.inbound->loses_one_in)) delivery.timeout += retransmission_timeout;
    }
    due = std::max({due, delivery.first_due, delivery.timeout});
    if (std::exchange(delivery.due, due) != due) at(std::max(due, now_), [this, to] { deliver(to); });
  }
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
    if (owner.next_turn() > now_) return at(owner.turn_, [this, id] { deliver(id); });
    const Delivery delivery = std::move(end.inbox.front());
    const bool waits = owner.processor_wait_ > 0 || owner.stall_ > 0;
    owner.lag_ += ((waits ? now_ - delivery.due : 0) - owner.lag_) / 8;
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
