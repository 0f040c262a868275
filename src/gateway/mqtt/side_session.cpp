#include "gateway/mqtt/side_session.h"

#include <fmt/format.h>

#include <cstring>
#include <random>

#include "clients/devices/mqtt/topics.h"
#include "io/net/event_loop.h"

namespace grove::gateway {
namespace {

constexpr Micros disconnect_timeout = 2 * second;
// A broker may forbid the message that marks its queue. Nothing counts twice if reading ends too early, so
// after this time the broker's own sign of an empty queue is enough.
constexpr Micros mark_patience = 5 * second;

mqtt::SubscriberSettings settings_for(const BrokerSettings& broker, std::string client_id,
                                      std::uint32_t expiry_s) {
  mqtt::SubscriberSettings settings{{std::move(client_id), broker.user, broker.password, expiry_s}};
  for (const std::string& filter : broker.filters) settings.filters.emplace_back(mqtt::without_share(filter));
  return settings;
}

}  // namespace

SideSession::SideSession(const BrokerSettings& broker, const TlsContext& tls, std::string client_id,
                         std::uint32_t expiry_s, const std::stop_token& stop)
    : stop_(stop),
      connection_(broker, tls, stop),
      subscriber_(settings_for(broker, std::move(client_id), expiry_s), std::random_device()()),
      buffer_(mqtt::Subscriber::max_packet_bytes) {
  // Every message is in doubt anyway, so it need not look for signs of a broker's old state.
  subscriber_.note_other_session();
  subscriber_.connect(EventLoop::now(), unsent_.tail());
}

void SideSession::receive(bool takes_messages) {
  unsent_.consume(connection_.write(unsent_.bytes()));
  if (!subscriber_.awaits_room()) connection_.wait(true, !unsent_.empty());
  filled_ += connection_.read(std::span(buffer_).subspan(filled_));
  subscriber_.set_clock_offset(EventLoop::unix_time() - EventLoop::now());
  const std::size_t consumed =
      subscriber_.receive(ByteView(buffer_).first(filled_), takes_messages, EventLoop::now(), *this);
  filled_ -= consumed;
  std::memmove(buffer_.data(), buffer_.data() + consumed, filled_);
  subscriber_.take_note();
}

bool SideSession::log_in() {
  for (const Micros deadline = EventLoop::now() + mqtt::Subscriber::max_silence; !subscriber_.accepted();) {
    if (stop_.stop_requested() || EventLoop::now() > deadline) throw mqtt::BrokerError("it has not answered");
    receive(false);
  }
  return is_new_;
}

std::vector<SideSession::Message> SideSession::read() {
  subscriber_.acknowledge(EventLoop::now(), unsent_.tail());
  receive(true);
  return std::exchange(messages_, {});
}

void SideSession::on_message(const mqtt::Subscriber::Message& message) {
  subscriber_.refuse(message.number, mqtt::Reply::undecided);
  if (message.is_too_large) return;
  messages_.push_back({std::string(message.filter), std::string(message.topic), std::string(message.payload),
                       message.is_live});
}

void SideSession::set_mark() {
  if (!subscriber_.awaits_mark()) subscriber_.set_mark();
  marked_at_ = EventLoop::now();
}

bool SideSession::has_passed_mark() const {
  return marked_at_ != never &&
         (!subscriber_.awaits_mark() ||
          (subscriber_.has_emptied_queue() && EventLoop::now() - marked_at_ > mark_patience));
}

void SideSession::disconnect() try {
  subscriber_.disconnect(unsent_.tail());
  for (const Micros deadline = EventLoop::now() + disconnect_timeout; EventLoop::now() < deadline;) {
    unsent_.consume(connection_.write(unsent_.bytes()));
    if (stop_.stop_requested()) return;
    connection_.wait(true, !unsent_.empty());
    connection_.read(buffer_);
  }
} catch (const mqtt::BrokerError&) {
  return;  // The broker has hung up, as it should.
}

void end_session(const BrokerSettings& broker, const TlsContext& tls, const std::string& client_id,
                 const std::stop_token& stop) {
  SideSession session(broker, tls, client_id, 0, stop);
  session.log_in();
  session.disconnect();
}

std::string throwaway_client_id() {
  std::random_device random;
  return fmt::format("{}side-{:08x}", default_client_id_prefix, random());
}

bool ignores_client_ids(const BrokerSettings& broker, const TlsContext& tls, const std::stop_token& stop) {
  if (broker.user.empty() && broker.certificate.empty()) return false;
  const std::string id = throwaway_client_id();
  // A session that ended with this connection would take the gateway's queue with it.
  SideSession trial(broker, tls, id, mqtt::Login().session_expiry_s, stop);
  const bool is_new = trial.log_in();
  trial.disconnect();
  if (is_new) end_session(broker, tls, id, stop);
  return !is_new;
}

}  // namespace grove::gateway
