#pragma once

#include <unordered_map>

#include "base/machine.h"
#include "protocol/wire/messages.h"
#include "study/heap.h"

namespace grove::study {

// Passes a node's frames on to the network, and counts each connection's bytes by their purpose.
class Tap final : public Transport {
 public:
  struct Counts {
    std::uint64_t steady_bytes = 0;  // Pings, reports, marks, acks and credit.
    std::uint64_t epoch_bytes = 0;   // Surveys, echoes, alarms, orders, requests and replies.
    std::uint64_t partial_bytes = 0;
    std::uint64_t partials = 0;
  };
  struct Stream {
    Counts counts;
    std::uint64_t frame_left = 0;
    unsigned length_bytes = 0;
    enum class Next : std::uint8_t { length, type, body } next = Next::length;
  };

  explicit Tap(Transport& network) : network_(network) {}

  ConnectionId dial(const Peer& peer) override {
    const ChargeTo nobody(nullptr);
    return network_.dial(peer);
  }
  void close(ConnectionId connection) override {
    const ChargeTo nobody(nullptr);
    network_.close(connection);
  }
  void send(ConnectionId connection, ByteView bytes) override {
    const ChargeTo nobody(nullptr);
    network_.send(connection, bytes);
    for (Stream& stream = streams[connection]; !bytes.empty();) bytes = bytes.subspan(follow(stream, bytes));
  }

  std::unordered_map<ConnectionId, Stream> streams;

 private:
  // Returns how many of the bytes it has passed.
  static std::size_t follow(Stream& stream, ByteView bytes) {
    if (stream.next == Stream::Next::length) {
      stream.frame_left |= std::uint64_t{bytes[0] & 0x7FU} << 7 * stream.length_bytes++;
      if (bytes[0] < 0x80) stream.next = Stream::Next::type;
      return 1;
    }
    if (std::exchange(stream.next, Stream::Next::body) == Stream::Next::type) {
      count(stream.counts, MessageType{bytes[0]}, stream.frame_left + std::exchange(stream.length_bytes, 0));
    }
    const std::size_t passed = std::min<std::size_t>(stream.frame_left, bytes.size());
    stream.frame_left -= passed;
    if (stream.frame_left == 0) stream.next = Stream::Next::length;
    return passed;
  }

  static void count(Counts& counts, MessageType type, std::uint64_t size_bytes) {
    if (type == MessageType::partial) {
      counts.partial_bytes += size_bytes;
      ++counts.partials;
    } else if (type >= MessageType::survey && type < MessageType::partial) {
      counts.epoch_bytes += size_bytes;
    } else {
      counts.steady_bytes += size_bytes;
    }
  }

  Transport& network_;
};

}  // namespace grove::study
