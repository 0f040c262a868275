#include "protocol/relay/relay.h"

#include <set>

namespace grove {
namespace {

constexpr std::size_t max_early_bytes = std::size_t{32} << 20;
// The most that a doze adds to an alarm's or a survey's way through this relay.
constexpr Micros longest_doze = 5 * millisecond;

}  // namespace

Relay::Relay(RelayConfig config, Transport& transport)
    : id_(config.id),
      transport_(transport),
      mesh_(id_, transport, *this),
      sources_(id_, transport, mesh_, forwarder_) {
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
  if (const auto input = forwarder_ ? forwarder_->awaited_input() : std::nullopt) doze_for(*input, now);
  return std::min(wake, mesh_.flush(now));
}

// A round needs all its inputs, so waking only for one of those that are missing delays nothing.
void Relay::doze_for(InputId input, Micros now) {
  if (input >= Forwarder::first_source_input) {
    transport_.doze(sources_.connection_of(input), now + longest_doze);
  } else if (const Channel* channel = mesh_.channel(static_cast<LinkId>(input))) {
    transport_.doze(channel->connection(), now + longest_doze);
  }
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
  if (type == MessageType::supplement_request) return mesh_.send_up(decoded<SupplementRequest>(in), now);
  if (type == MessageType::orders || type == MessageType::reply || type == MessageType::supplement_reply) {
    require_format(&*link.channel == mesh_.channel_up(), "control from outside the control tree");
    if (const auto relay = ByteReader(in).number<NodeId>(); relay != id_) {
      Channel* down = mesh_.channel_down_to(relay);
      if (down != nullptr) down->send(type, [&](ByteWriter& out) { out.raw(in.rest()); });
      return;
    }
    require_format(forwarder_.has_value() == (type != MessageType::orders), "orders out of turn");
    if (type == MessageType::supplement_reply) return sources_.on_reply(decoded<SupplementReply>(in));
    return forwarder_ ? sources_.on_reply(decoded<Reply>(in)) : on_orders(decoded<Orders>(in), now);
  }
  if (type == MessageType::mark) {
    const auto mark = decoded<Mark>(in);
    return forwarder_ ? forwarder_->on_mark(link.id, mark) : keep_early({link.id, mark}, 0);
  }
  if (type == MessageType::credit) {
    const auto credit = decoded<Credit>(in);
    require_format(credit.floor < no_round, "credit out of range");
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
  // Every link's frames are replayed, whatever another sent: acks count them, so none may go missing.
  std::set<LinkId> malformed;
  for (const Early& early : std::exchange(early_, {})) {
    // A link that left the epoch meanwhile has raised its alarm.
    if (mesh_.channel(early.link) != nullptr && !malformed.contains(early.link) && !replay(early, now)) {
      malformed.insert(early.link);
    }
  }
  bool parent_is_malformed = false;
  for (const LinkId link : malformed) {
    const Channel* channel = mesh_.channel(link);
    // The parent's channel is in the middle of reading these orders, so only a throw may close it.
    parent_is_malformed |= channel == mesh_.channel_up();
    if (channel != mesh_.channel_up()) mesh_.on_closed(channel->connection(), now);
  }
  require_format(!parent_is_malformed, "data from outside the tree");
}

bool Relay::replay(const Early& early, Micros now) try {
  if (const auto* partial = std::get_if<Partial>(&early.content)) {
    forwarder_->on_partial(early.link, *partial, now);
  } else {
    forwarder_->on_mark(early.link, std::get<Mark>(early.content));
  }
  return true;
} catch (const MalformedInput& error) {
  transport_.note_protocol_error(mesh_.channel(early.link)->connection(), error.what());
  return false;
}

}  // namespace grove
