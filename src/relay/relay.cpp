#include "relay/relay.h"

namespace grove {
namespace {

constexpr std::size_t max_early_bytes = std::size_t{32} << 20;

}  // namespace

Relay::Relay(RelayConfig config, Transport& transport)
    : id_(config.id), mesh_(id_, transport, *this), sources_(id_, transport, mesh_, forwarder_) {
  reconfigure(std::move(config), 0);
}

void Relay::reconfigure(RelayConfig config, Micros now) {
  mesh_.set_neighbours(config.neighbours, now);
  sources_.set_segments(std::move(config.segments));
}

void Relay::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (peer.role == Peer::Role::source) {
    sources_.on_connected(connection, peer, now);
  } else {
    mesh_.on_connected(connection, peer, now);
  }
}

void Relay::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (!sources_.on_bytes(connection, bytes, now)) mesh_.on_bytes(connection, bytes, now);
}

void Relay::on_closed(ConnectionId connection, Micros now) {
  if (!sources_.close(connection)) mesh_.on_closed(connection, now);
}

Micros Relay::poll(Micros now) {
  Micros wake = mesh_.tend(now);
  if (forwarder_) wake = std::min(wake, forwarder_->poll(now));
  wake = std::min(wake, sources_.poll(now));
  return std::min(wake, mesh_.flush(now));
}

void Relay::on_epoch(Micros /*now*/) {
  forwarder_.reset();
  early_.clear();
  early_bytes_ = 0;
  early_credit_ = {};
  sources_.on_epoch();
}

void Relay::on_partial(MeshLink& link, const Partial& partial, Micros now) {
  if (forwarder_) return forwarder_->on_partial(link.id, partial, now);
  keep_early({link.id, partial}, partial.sums.size() + partial.skips.size() * sizeof(Skip));
}

void Relay::keep_early(Early early, std::size_t size_bytes) {
  early_bytes_ += sizeof early + size_bytes;
  require_format(early_bytes_ <= max_early_bytes, "too much data before any orders");
  early_.push_back(std::move(early));
}

void Relay::on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::request) return mesh_.send_up(decoded<Request>(in), now);
  if (type == MessageType::orders || type == MessageType::reply) {
    require_format(&*link.channel == mesh_.channel_up(), "control from outside the control tree");
    if (const auto relay = ByteReader(in).number<NodeId>(); relay != id_) {
      Channel* down = mesh_.channel_down_to(relay);
      if (down != nullptr) down->send(type, [&](ByteWriter& out) { out.raw(in.rest()); });
      return;
    }
    require_format(forwarder_.has_value() == (type == MessageType::reply), "orders out of turn");
    return forwarder_ ? sources_.on_reply(decoded<Reply>(in)) : on_orders(decoded<Orders>(in), now);
  }
  if (type == MessageType::mark) {
    const auto mark = decoded<Mark>(in);
    return forwarder_ ? forwarder_->on_mark(link.id, mark) : keep_early({link.id, mark}, 0);
  }
  if (type == MessageType::credit) {
    const auto credit = decoded<Credit>(in);
    if (forwarder_) return forwarder_->on_credit(credit);
    early_credit_ = credit.serial > early_credit_.serial ? credit : early_credit_;
    return;
  }
  require_format(forwarder_.has_value(), "an ack before any data");
  forwarder_->on_ack(link.id, decoded<Ack>(in), now);
}

void Relay::on_orders(const Orders& orders, Micros now) {
  forwarder_.emplace(orders, mesh_,
                     [this](InputId source, Round round) { sources_.on_saved(source, round); });
  forwarder_->on_credit(early_credit_);
  sources_.on_orders();
  for (const Early& early : std::exchange(early_, {})) {
    // The link left the epoch meanwhile, and has raised its alarm.
    if (mesh_.channel(early.link) == nullptr) continue;
    if (const auto* partial = std::get_if<Partial>(&early.content)) {
      forwarder_->on_partial(early.link, *partial, now);
    } else {
      forwarder_->on_mark(early.link, std::get<Mark>(early.content));
    }
  }
}

}  // namespace grove
