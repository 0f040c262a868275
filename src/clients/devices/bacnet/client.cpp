#include "clients/devices/bacnet/client.h"

namespace grove::bacnet {

Client::Peer::Peer(Client& client, const Address& address)
    : ids(client.first_invoke_id_), timeout(client.agenda_, [&client, address] {
        client.end_first(address, false).on_answer({.failure = Failure{}});
      }) {}

Client::Client(Agenda& agenda, Send send, std::uint8_t first_invoke_id)
    : agenda_(agenda), send_(std::move(send)), first_invoke_id_(first_invoke_id) {}

void Client::ask(const void* owner, const Address& device, Request request, Micros timeout,
                 OnAnswer on_answer) {
  Peer& peer = peers_.try_emplace(device, *this, device).first->second;
  peer.exchanges.push_back({owner, std::move(request), timeout, std::move(on_answer)});
  if (peer.exchanges.size() == 1) begin_first(device);
}

void Client::cancel(const void* owner, const Address& device) {
  const auto peer = peers_.find(device);
  if (peer == peers_.end() || peer->second.exchanges.empty()) return;
  std::deque<Exchange>& exchanges = peer->second.exchanges;
  const auto waiting = std::ranges::remove(exchanges.begin() + 1, exchanges.end(), owner, &Exchange::owner);
  exchanges.erase(waiting.begin(), waiting.end());
  if (exchanges.front().owner == owner) end_first(device, false);
}

Trunk& Client::trunk_of(const Address& device) {
  const auto on_turn = [this](const Address& next) { send_first(Address(next)); };
  return trunks_.try_emplace({device.ip, device.network}, agenda_, on_turn).first->second;
}

void Client::begin_first(const Address& device) {
  if (device.network == 0) return send_first(device);
  trunk_of(device).queue(device, peers_.at(device).standing);
}

void Client::send_first(const Address& device) {
  Peer& peer = peers_.at(device);
  Exchange& exchange = peer.exchanges.front();
  exchange.awaits_router = device.network != 0 && trunk_of(device).is_busy();
  if (exchange.awaits_router) {
    peer.timeout.set(now() + exchange.timeout);
    return trunk_of(device).leave(device);
  }
  exchange.invoke_id = peer.ids.take(exchange.request);
  exchange.asked_at = now();
  peer.timeout.set(now() + exchange.timeout);
  send(device.ip, frame_for(device, Reply::expected, request_message(exchange.request, *exchange.invoke_id)));
}

Client::Exchange Client::end_first(const Address& device, bool is_answered) {
  Peer& peer = peers_.at(device);
  Exchange exchange = std::move(peer.exchanges.front());
  peer.exchanges.pop_front();
  peer.timeout.set(never);
  if (exchange.invoke_id) {
    if (!is_answered) peer.ids.note_unanswered(*exchange.invoke_id);
    using enum Trunk::Standing;
    const bool had_missed_answer = std::exchange(peer.has_missed_answer, !is_answered);
    const bool was_quick = now() - exchange.asked_at < std::min(Trunk::patience, exchange.timeout);
    peer.standing = was_quick ? prompt : (is_answered || had_missed_answer ? slow : doubted);
  } else if (peer.standing == Trunk::Standing::doubted) {
    peer.standing = Trunk::Standing::slow;  // It has been given up, and must not delay other probes.
  }
  if (device.network != 0) trunk_of(device).leave(device);
  if (!peer.exchanges.empty()) begin_first(device);
  return exchange;
}

void Client::on_answer(const Address& source, Answer answer) {
  const auto peer = peers_.find(source);
  if (peer == peers_.end() || peer->second.exchanges.empty()) return;
  const Exchange& awaited = peer->second.exchanges.front();
  if (awaited.invoke_id != answer.invoke_id || !answer.suits(awaited.request)) return;
  for (PropertyValue& value : answer.values) value.asked_at = awaited.asked_at;
  end_first(source, true).on_answer(std::move(answer));
}

void Client::on_router(IpAddress router, const RouterState& state) {
  for (auto& [key, trunk] : trunks_) {
    if (key.first == router && (state.networks.empty() || std::ranges::count(state.networks, key.second) > 0))
      trunk.set_busy(state.is_busy);
  }
  for (auto& [device, peer] : peers_) {
    if (peer.exchanges.empty() || !peer.exchanges.front().awaits_router || trunk_of(device).is_busy())
      continue;
    peer.exchanges.front().awaits_router = false;
    peer.timeout.set(never);
    begin_first(device);
  }
}

void Client::on_datagram(IpAddress sender, ByteView datagram) {
  Frame frame;
  Message message;
  try {
    frame = read_frame(sender, datagram);
    if (!frame.message.empty()) message = read_message(frame.message);
  } catch (const MalformedInput&) {
    return;
  }
  if (auto* const answer = std::get_if<Answer>(&message); answer != nullptr && !frame.is_broadcast)
    return on_answer(frame.source, std::move(*answer));
  if (frame.router) return on_router(frame.source.ip, *frame.router);
  if (listener_ == nullptr) return;
  if (frame.link_result) return listener_->on_link_result(sender, *frame.link_result);
  if (const auto* const i_am = std::get_if<IAm>(&message))
    return listener_->on_i_am(frame.source, i_am->instance);
  if (const auto* const notification = std::get_if<Notification>(&message)) {
    if (notification->invoke_id && !frame.is_broadcast)
      send(sender, frame_for(frame.source, Reply::none, notification_ack_message(*notification->invoke_id)));
    listener_->on_notification(frame.source, notification->object);
  }
}

}  // namespace grove::bacnet
