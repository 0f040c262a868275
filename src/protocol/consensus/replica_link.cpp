#include "protocol/consensus/replica_link.h"

#include <boost/endian/conversion.hpp>

#include "protocol/consensus/replicated_log.h"

namespace grove {
namespace {

constexpr std::size_t length_bytes = 4;
constexpr std::size_t max_frame_bytes = 2 * max_entry_bytes;
// One more message may follow, since an entry cannot be split.
constexpr std::size_t max_bulk_in_flight_bytes = std::size_t{8} << 20;
// Credit is withheld above this, so a slow or full disk bounds what waits for it.
constexpr std::size_t max_unsynced_bytes = std::size_t{16} << 20;
constexpr Micros keepalive_interval = 200 * millisecond;
constexpr Micros max_silence = 2 * second;
constexpr Micros redial_delay = 40 * millisecond;

}  // namespace

bool ReplicaLink::has_credit() const {
  return connected() && session_.bulk_sent_bytes < session_.bulk_credited_bytes + max_bulk_in_flight_bytes;
}

bool ReplicaLink::needs_keepalive(Micros now) const {
  return connected() && now - sent_at_ >= keepalive_interval;
}

void ReplicaLink::on_connected(ConnectionId connection, Micros now) {
  if (connection_ != 0 && connection_ != connection) transport_.close(connection_);
  connection_ = connection;
  session_ = {.connected = true};
  heard_at_ = now;
}

void ReplicaLink::on_closed(Micros now) {
  connection_ = 0;
  session_ = {};
  dial_at_ = now + redial_delay;
}

void ReplicaLink::close(Micros now) {
  transport_.close(connection_);
  on_closed(now);
}

std::vector<replica_message::Message> ReplicaLink::receive(ByteView bytes, Micros now) {
  heard_at_ = now;
  Bytes& inbox = session_.inbox;
  inbox.insert(inbox.end(), bytes.begin(), bytes.end());
  std::vector<replica_message::Message> messages;
  ByteView rest = inbox;
  try {
    while (rest.size() >= length_bytes) {
      const std::size_t length = boost::endian::load_little_u32(rest.data());
      require_format(length <= max_frame_bytes, "a replica's frame is too long");
      if (rest.size() < length_bytes + length) break;
      const auto& message = messages.emplace_back(replica_message::parse(rest.subspan(length_bytes, length)));
      session_.peer_has_room = message.has_room;
      session_.bulk_credited_bytes = message.bulk_taken_bytes;
      session_.bulk_received_bytes += bulk_bytes(message.body);
      rest = rest.subspan(length_bytes + length);
    }
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection_, error.what());
    close(now);
    return {};
  }
  inbox.erase(inbox.begin(), inbox.end() - std::ssize(rest));
  return messages;
}

void ReplicaLink::send(replica_message::Body body, Micros now) {
  if (!connected()) return;
  if (storage_.unsynced_bytes() < max_unsynced_bytes)
    session_.bulk_taken_bytes = session_.bulk_received_bytes;
  session_.bulk_sent_bytes += bulk_bytes(body);
  frame_.resize(length_bytes);
  replica_message::serialize({.term = storage_.term(),
                              .has_room = storage_.has_room(),
                              .bulk_taken_bytes = session_.bulk_taken_bytes,
                              .body = std::move(body)},
                             frame_);
  boost::endian::store_little_u32(frame_.data(), frame_.size() - length_bytes);
  transport_.send(connection_, frame_);
  sent_at_ = now;
}

void ReplicaLink::maintain(Micros now) {
  if (connection_ != 0 && now - heard_at_ >= max_silence) close(now);
  if (connection_ == 0 && dials_ && now >= dial_at_) {
    connection_ = transport_.dial({.role = Peer::Role::replica, .name = std::to_string(peer_)});
    heard_at_ = now;
  }
}

}  // namespace grove
