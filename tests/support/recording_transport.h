#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/machine.h"
#include "protocol/wire/messages.h"

namespace grove::testing {

template <class Body>
Bytes encoded(const Body& body) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, body);
  return bytes;
}

inline Bytes frame(MessageType type, Bytes body) {
  body.insert(body.begin(), static_cast<std::uint8_t>(type));
  return encoded(body);
}

template <class Message>
Bytes frame(const Message& message) {
  return frame(Message::type, encoded(message));
}

inline SensorSet sensor_set(std::initializer_list<SensorId> ids) {
  SensorSet set;
  for (const SensorId id : ids) set.append(id);
  return set;
}

// Keeps all that a machine does, and delivers nothing: the test plays every peer.
class RecordingTransport final : public Transport {
 public:
  static constexpr ConnectionId first_dial = 100;

  ConnectionId dial(const Peer& peer) override {
    dialled.push_back(peer);
    return first_dial + dialled.size() - 1;
  }
  void send(ConnectionId connection, ByteView bytes) override { ByteWriter(sent[connection]).raw(bytes); }
  void close(ConnectionId connection) override { closed.insert(connection); }
  void doze(ConnectionId awaited, Micros /*until*/) override { dozed_for = awaited; }
  void set_gathering_time(Micros time) override { gathering_time = time; }

  // The bodies of the frames of this type since the last call for the type.
  std::vector<Bytes> take(ConnectionId connection, MessageType type) {
    std::size_t& taken_bytes = taken_bytes_[{connection, type}];
    std::vector<Bytes> bodies;
    for (ByteReader in(ByteView(sent[connection]).subspan(taken_bytes)); !in.done();) {
      // The pacer may have written only the start of the last.
      ByteReader ahead = in;
      if (const std::uint64_t length = ahead.number(); length > ahead.remaining()) break;
      const ByteView whole = in.blob();
      taken_bytes = sent[connection].size() - in.remaining();
      if (whole.front() == static_cast<std::uint8_t>(type))
        bodies.emplace_back(whole.begin() + 1, whole.end());
    }
    return bodies;
  }
  template <class Message>
  std::vector<Message> take(ConnectionId connection) {
    std::vector<Message> messages;
    for (const Bytes& body : take(connection, Message::type)) {
      ByteReader in(body);
      messages.push_back(decoded<Message>(in));
    }
    return messages;
  }

  std::vector<Peer> dialled;
  std::map<ConnectionId, Bytes> sent;
  std::set<ConnectionId> closed;
  ConnectionId dozed_for = 0;
  Micros gathering_time = 0;

 private:
  std::map<std::pair<ConnectionId, MessageType>, std::size_t> taken_bytes_;
};

}  // namespace grove::testing
