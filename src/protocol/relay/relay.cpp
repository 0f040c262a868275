#include "protocol/relay/relay.h"

#include "protocol/tuning.h"

namespace grove {

Relay::Relay(RelayConfig config, Transport& transport, std::uint32_t life)
    : transport_(transport),
      tickets_(config.id, life),
      mesh_(config.id, transport, *this),
      sources_(tickets_, transport, mesh_, forwarder_, samples_, supplements_) {
  Relay::on_restart(0);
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
  wake = std::min(wake, forwarder_->poll(now));
  wake = std::min(wake, supplements_.poll(*forwarder_, now));
  wake = std::min(wake, sources_.poll(now));
  wake = std::min(wake, samples_.send(mesh_.channel_up(), now, mesh_.round_patience()));
  transport_.set_gathering_time(gathering_time_for(forwarder_->credit().framing.quiet_time()));
  if (const auto input = forwarder_->awaited_input()) {
    doze_for(*input, now);
  } else {
    rest_if_hub(now);
  }
  return std::min(wake, mesh_.flush(now));
}

// A poll looks at every link, so waking for each child's message would cost the square of their number.
void Relay::rest_if_hub(Micros now) {
  const Channel* up = mesh_.channel_up();
  if (up == nullptr || mesh_.link_count() < least_links_of_hub) return;
  transport_.doze(up->connection(), now + longest_doze);
}

// A round needs all its inputs, so waking only for one of those that are missing delays nothing.
void Relay::doze_for(InputId input, Micros now) {
  // A hub would have too much to read afterwards.
  const Micros patience = mesh_.link_count() < least_links_of_hub ? mesh_.round_patience() : 0;
  const Micros until = now + std::max(longest_doze, patience / dozes_per_round_patience);
  if (input >= first_source_input) {
    transport_.doze(sources_.connection_of(input), until);
  } else if (const Channel* channel = mesh_.channel(static_cast<LinkId>(input))) {
    transport_.doze(channel->connection(), until);
  }
}

void Relay::on_restart(Micros /*now*/) {
  forwarder_.emplace(mesh_, tickets_, [this](InputId source, RoundRange rounds, bool are_saved) {
    are_saved ? sources_.on_saved(source, rounds) : sources_.on_refused(source);
  });
  supplements_.on_restart();
  sources_.on_restart();
}

void Relay::on_surveyed(Micros now) {
  forwarder_->on_surveyed(now);
  if (mesh_.moved_epoch() != mesh_.epoch()) return;
  // The leader answers all through a local survey, and must first know what this relay's move has left
  // behind.
  mesh_.survey_is_local() ? sources_.hold_requests() : sources_.ask_again(now);
}

void Relay::on_partial(MeshLink& link, Route route, const Partial& partial, Micros now) {
  forwarder_->on_partial(link.id, route, partial, now);
}

void Relay::on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  switch (type) {
    case MessageType::mark:
      return forwarder_->on_mark(link.id, decoded<Mark>(in), now);
    case MessageType::ack:
      return forwarder_->on_ack(link.id, decoded<Ack>(in), now);
    case MessageType::credit:
      return forwarder_->on_credit(decoded<Credit>(in));
    // These are read, so that a bad one closes its sender's link and not ours.
    case MessageType::request:
      return mesh_.send_up(decoded<Request>(in), now);
    case MessageType::supplement_request:
      return supplements_.pass_up_from(link, decoded<SupplementRequest>(in), now);
    case MessageType::gateway_request:
      return mesh_.send_up(decoded<GatewayRequest>(in), now);
    case MessageType::campus_request:
      return mesh_.send_up(decoded<CampusRequest>(in), now);
    case MessageType::trouble_news:
      return mesh_.send_up(decoded<TroubleNews>(in), now);
    case MessageType::segment_news:
      return mesh_.send_up(decoded<SegmentNews>(in), now);
    case MessageType::sample_news:
      return samples_.add(decoded<SampleNews>(in).samples);
    case MessageType::inquiry:
      return mesh_.send_up(decoded<Inquiry>(in), now);
    case MessageType::drained:
      return mesh_.send_up(decoded<Drained>(in), now);
    case MessageType::recalled:
      return mesh_.send_up(decoded<Recalled>(in), now);
    default:
      break;
  }
  // All that comes from the leader begins with the relay that it is for.
  const auto relay = ByteReader(in).number<NodeId>();
  if (relay == tickets_.relay()) return on_word_from_leader(type, in, now);
  if (type == MessageType::supplement_reply)
    return supplements_.pass_down_from(link, decoded<SupplementReply>(in));
  Channel* down = mesh_.channel_down_to(relay);
  if (down == nullptr || down == &*link.channel) return;
  down->send(type, [&](ByteWriter& out) { out.raw(in.rest()); });
  if (type == MessageType::recall) down->expect_traffic(now);
}

void Relay::on_word_from_leader(MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::orders) {
    const auto orders = decoded<Orders>(in);
    forwarder_->on_orders(orders);
    if (sources_.holds_requests() && orders.epoch >= mesh_.moved_epoch()) sources_.ask_again(now);
    return sources_.on_orders();
  }
  if (type == MessageType::recall) return sources_.on_recall(decoded<Recall>(in).token);
  // If it has overtaken the orders, another survey has begun, and the question will be put again.
  if (ByteReader ahead = in; !tickets_.is_ours(decoded<Ticket>(ahead)) || !forwarder_->has_orders()) return;
  if (type == MessageType::reply) return sources_.on_reply(decoded<Reply>(in));
  if (type == MessageType::challenge) return sources_.on_challenge(decoded<Challenge>(in), now);
  if (type == MessageType::supplement_reply) return sources_.on_reply(decoded<SupplementReply>(in));
  if (type == MessageType::gateway_reply) return sources_.on_reply(decoded<GatewayReply>(in));
  if (type == MessageType::campus_reply) return sources_.on_reply(decoded<CampusReply>(in));
  require_format(type == MessageType::finding, "a message that is not for a relay");
  forwarder_->on_finding(decoded<Finding>(in), now);
}

}  // namespace grove
