#include "gateway/hosts/envoy.h"

#include "io/deploy/node_address.h"

namespace grove::gateway {
namespace {

constexpr Micros first_pause = 500 * millisecond;
constexpr Micros pause_between_calls = 200 * millisecond;
constexpr Micros patience = 5 * second;

}  // namespace

Envoy::Envoy(EventLoop& loop, const NetworkSettings& of_a_segment, OnAnswer on_answer)
    : tls_(loop, {of_a_segment.credentials}, {}), on_answer_(std::move(on_answer)) {
  tls_.drive(*this);
}

void Envoy::seek(const journal::HostEntry& member, Greeting greeting, Micros now) try {
  if (next_call_ == never) next_call_ = now + first_pause;
  if (now < next_call_) return;
  next_call_ = now + patience;
  if (call_) tls_.close(*std::exchange(call_, std::nullopt));
  answer_.clear();
  greeting.to = called_ = member.name;
  greeting.purpose = Purpose::envoy;
  call_ = tls_.dial_at({Peer::Role::source, member.segment}, parse_address(member.name, member.address));
  tls_.send(*call_, bytes_of(greeting));
} catch (const UserError&) {
  rest();  // It has told no address yet.
}

void Envoy::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  const std::optional<Greeting> answer = gather_greeting(answer_, bytes);
  if (!answer) return;
  tls_.close(connection);
  on_closed(connection, now);
  if (answer->from == called_ && answer->roster) on_answer_(called_, answer->roster->revision);
}

void Envoy::on_closed(ConnectionId connection, Micros now) {
  if (call_ != connection) return;
  call_.reset();
  if (next_call_ != never) next_call_ = now + pause_between_calls;
}

}  // namespace grove::gateway
