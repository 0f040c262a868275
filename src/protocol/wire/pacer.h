#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/units.h"
#include "protocol/tuning.h"

namespace grove {

// Keeps a sender within its link's rate, counting TLS, TCP, IP and Ethernet headers.
class Pacer {
 public:
  static constexpr std::size_t packet_bytes = 1514;
  static constexpr std::size_t packet_header_bytes = 66;
  static constexpr std::size_t packet_payload_bytes = packet_bytes - packet_header_bytes;
  static constexpr std::size_t record_overhead_bytes = 22;
  static constexpr std::size_t record_payload_bytes = 16384;

  explicit Pacer(double mbps) : micros_per_byte_(8 / mbps) {}

  void set_rate(double mbps) { micros_per_byte_ = 8 / mbps; }

  Micros time_for(std::size_t bytes) const {
    return std::llround(static_cast<double>(bytes) * micros_per_byte_);
  }
  std::size_t bytes_in(Micros time) const {
    return static_cast<std::size_t>(static_cast<double>(time) / micros_per_byte_);
  }
  // All that has been charged to the link.
  std::uint64_t wire_bytes() const { return wire_bytes_; }
  Micros packet_time() const { return time_for(packet_bytes); }

  // The most to write at once: whole packets, and little enough that control never waits long behind it.
  std::size_t quantum() const {
    const std::size_t packets =
        std::clamp<std::size_t>(bytes_in(write_lead) / packet_bytes, 1, max_quantum_packets);
    const std::size_t payload = packets * packet_payload_bytes;
    return payload - record_overhead_bytes * (payload / record_payload_bytes + 1);
  }
  Micros next_write() const { return busy_until_ - write_lead; }
  // One quantum once a write is due, and a second if the wire has run dry, as after a late wake-up.
  std::size_t writable(Micros now) const {
    return now < next_write()                                   ? 0
           : now - next_write() < time_for(quantum()) * 11 / 10 ? quantum()
                                                                : 2 * quantum();
  }

  std::size_t fits_before(Micros until, Micros now) const {
    const std::size_t wire = bytes_in(std::max<Micros>(until - std::max(now, busy_until_), 0));
    const std::size_t headers = (wire / packet_bytes + 1) * packet_header_bytes + record_overhead_bytes;
    return wire - std::min(wire, headers);
  }

  // What one write of some bytes takes on the wire.
  static std::size_t with_headers(std::size_t bytes) {
    const std::size_t payload = bytes + record_overhead_bytes * (bytes / record_payload_bytes + 1);
    return payload + packet_header_bytes * ((payload - 1) / packet_payload_bytes + 1);
  }

  void on_write(std::size_t bytes, Micros now) { charge(with_headers(bytes), now); }
  // TCP answers about every second packet, in our direction.
  void on_read(std::size_t bytes, Micros now) {
    charge(packet_header_bytes * (bytes / (2 * packet_payload_bytes) + 1), now);
  }

 private:
  static constexpr std::size_t max_quantum_packets = 90;

  void charge(std::size_t wire_bytes, Micros now) {
    wire_bytes_ += wire_bytes;
    busy_until_ = std::max(busy_until_, now - std::max(packet_time(), write_burst)) + time_for(wire_bytes);
  }

  double micros_per_byte_;
  std::uint64_t wire_bytes_ = 0;
  Micros busy_until_ = std::numeric_limits<Micros>::min() / 2;
};

}  // namespace grove
