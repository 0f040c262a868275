#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "model/settings/wide_path.h"

namespace grove {

// Stands between a relay and its transport, and makes some of its links act as long and lossy ones, so that
// one machine can benchmark a wide network.
//
// Each relay holds back what it receives for half of the round trip. A replica holds nothing back, so its
// relay does that for the whole round trip. A lost packet comes when TCP's timer would have resent it, and
// all later bytes wait behind it. There is no congestion window.
class WideLinks final : public Transport, public Machine {
 public:
  // Keeps the reference. `own_name` is the relay's.
  WideLinks(Transport& network, std::string own_name, WidePaths paths)
      : network_(network), own_name_(std::move(own_name)), paths_(std::move(paths)) {}

  // Call before the first event. Keeps the reference.
  void drive(Machine& machine) { machine_ = &machine; }

  ConnectionId dial(const Peer& peer) override;
  void send(ConnectionId connection, ByteView bytes) override;
  void close(ConnectionId connection) override;
  void note_protocol_error(ConnectionId connection, std::string_view reason) override {
    network_.note_protocol_error(connection, reason);
  }
  void doze(ConnectionId awaited, Micros until) override { network_.doze(awaited, until); }
  void set_gathering_time(Micros time) override { network_.set_gathering_time(time); }
  Transit transit(ConnectionId connection) const override;
  Micros lag() const override { return network_.lag(); }
  Micros processor_time() const override { return network_.processor_time(); }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  struct Packet {
    Micros due = 0;
    std::size_t size = 0;
    Bytes bytes;  // Only of those that are received.
  };

  // One direction of a connection. Its losses depend only on the names of its ends and on where each packet
  // begins in the stream, so the sender can know of them as the receiver does.
  struct Stream {
    std::uint64_t seed = 0;
    Micros delay = 0;
    double loss = 0;
    std::uint64_t offset = 0;
    std::deque<Packet> packets;

    Packet& add(std::size_t size, Micros round_trip, Micros now);
    bool is_mending(Micros now) const;
  };

  struct Line {
    Peer peer;
    Micros round_trip = 0;
    std::optional<Micros> connects_at;  // Until the machine has been told.
    Micros closes_at = never;
    Stream in;
    Stream out;                 // Its packets stay until their acknowledgment is back.
    std::size_t unwritten = 0;  // What was sent since the last poll leaves in one write.

    Micros next_event() const;
  };

  void deliver_next(ConnectionId connection, Line& line, Micros now);
  void note_writes(Micros now);

  Transport& network_;
  const std::string own_name_;
  const WidePaths paths_;
  Machine* machine_ = nullptr;
  std::map<ConnectionId, Line> lines_;
  std::set<ConnectionId> dialling_;
  Micros now_ = 0;
};

}  // namespace grove
