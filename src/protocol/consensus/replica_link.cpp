#include "protocol/consensus/replica_link.h"

#include "protocol/consensus/replicated_log.h"

namespace grove {
namespace {

constexpr std::size_t max_frame_bytes = 2 * max_entry_bytes;
// One more message may follow, since an entry cannot be split.
constexpr std::size_t max_bulk_in_flight_bytes = std::size_t{8} << 20;
// Credit is withheld above this, so a slow or full disk bounds what waits for it.
constexpr std::size_t max_unsynced_bytes = std::size_t{16} << 20;
constexpr Micros keepalive_interval = 200 * millisecond;
constexpr Micros max_silence = 2 * second;
constexpr Micros redial_delay = 40 * millisecond;

}  // namespace

ReplicaLink::ReplicaLink(ReplicaId self, ReplicaId peer, Transport& transport, const LogStorage& storage,
                         const replica_message::Standing& standing)
    : peer_(peer),
      link_(transport, {Peer::Role::replica, std::to_string(peer)}, self < peer,
            {max_frame_bytes, max_silence, redial_delay}),
      storage_(storage),
      standing_(standing) {}

bool ReplicaLink::has_credit() const {
  return connected() && session_.bulk_sent_bytes < session_.bulk_credited_bytes + max_bulk_in_flight_bytes;
}

bool ReplicaLink::needs_keepalive(Micros now) const {
  return connected() && now - link_.sent_at() >= keepalive_interval;
}

void ReplicaLink::on_connected(ConnectionId connection, Micros now) {
  link_.on_connected(connection, now);
  session_ = {};
}

void ReplicaLink::on_closed(Micros now) {
  link_.on_closed(now);
  session_ = {};
}

std::vector<replica_message::Message> ReplicaLink::receive(ByteView bytes, Micros now) {
  std::vector<replica_message::Message> messages;
  link_.receive(bytes, now, [&](ByteView frame) {
    const auto& message = messages.emplace_back(replica_message::parse(frame));
    session_.peer_has_room = message.has_room;
    session_.peer_would_lead = message.standing.would_lead;
    session_.bulk_credited_bytes = message.bulk_taken_bytes;
    session_.bulk_received_bytes += bulk_bytes(message.body);
  });
  if (connected()) return messages;
  session_ = {};
  return {};
}

void ReplicaLink::send(replica_message::Body body, Micros now) {
  if (!connected()) return;
  if (storage_.unsynced_bytes() < max_unsynced_bytes)
    session_.bulk_taken_bytes = session_.bulk_received_bytes;
  session_.bulk_sent_bytes += bulk_bytes(body);
  link_.send(now, [&](Bytes& frame) {
    replica_message::serialize({.term = storage_.term(),
                                .has_room = storage_.has_room(),
                                .bulk_taken_bytes = session_.bulk_taken_bytes,
                                .body = std::move(body),
                                .standing = standing_},
                               frame);
  });
}

void ReplicaLink::maintain(Micros now) {
  link_.maintain(now);
  if (!connected()) session_ = {};
}

void ReplicaLink::close(Micros now) {
  link_.close(now);
  session_ = {};
}

}  // namespace grove
