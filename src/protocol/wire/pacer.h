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
  // What was charged at a wrongly stated rate could keep the link shut for hours.
  void forget_charges() {
    busy_until_ = long_ago;
    outbound_ = inbound_ = Use();
  }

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
  // A node that waits long for a processor writes further ahead.
  void set_lag(Micros lag) { lead_ = std::min(write_lead + lead_per_lag * lag, longest_write_lead); }
  Micros next_write() const { return busy_until_ - lead_; }
  bool has_run_dry(Micros now) const { return now > busy_until_; }
  // A quantum once a write is due, and more if the wire has got further, as after a late wake-up.
  std::size_t writable(Micros now) const {
    if (now < next_write()) return 0;
    const Micros due_time = std::min(now - next_write(), lead_ + std::max(write_burst, packet_time()));
    return quantum() * static_cast<std::size_t>(1 + due_time / (time_for(with_headers(quantum())) + 1));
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

  void on_write(std::size_t bytes, Micros now) {
    charge_lone_ack(now);
    ack_due_ = never;
    charge(with_headers(bytes), now);
  }
  // TCP answers every second packet at once, in our direction, and the rest with our next write if that comes
  // soon.
  void on_read(std::size_t bytes, Micros now) {
    charge_lone_ack(now);
    const std::size_t packets = (bytes - 1) / packet_payload_bytes + 1 + (ack_due_ == never ? 0 : 1);
    if (packets > 1) charge(packet_header_bytes * (packets / 2), now);
    ack_due_ = packets % 2 == 1 ? now + delayed_ack_time : never;
    inbound_.add(time_for(with_headers(bytes)), now);
  }

  // The time to leave between small writes. While the link has room that costs nothing but headers. As either
  // direction fills, writes grow to whole packets.
  Micros write_gap(bool is_loaded, Micros now) const {
    const double use =
        std::max(outbound_.share(now), inbound_.share(now)) / (is_loaded ? loaded_full_use : full_use);
    return std::llround(static_cast<double>(packet_time()) * std::pow(std::min(use, 1.0), gap_curve));
  }

 private:
  static constexpr std::size_t max_quantum_packets = 90;
  static constexpr Micros long_ago = std::numeric_limits<Micros>::min() / 2;

  // The share of recent time for which one direction was busy.
  class Use {
   public:
    void add(Micros busy, Micros now) {
      share_ = share(now) + static_cast<double>(busy) / use_memory;
      at_ = now;
    }
    double share(Micros now) const { return share_ * std::exp(static_cast<double>(at_ - now) / use_memory); }

   private:
    double share_ = 0;
    Micros at_ = 0;
  };

  void charge_lone_ack(Micros now) {
    if (now < ack_due_) return;
    charge(packet_header_bytes, ack_due_);
    ack_due_ = never;
  }
  void charge(std::size_t wire_bytes, Micros now) {
    outbound_.add(time_for(wire_bytes), now);
    wire_bytes_ += wire_bytes;
    busy_until_ = std::max(busy_until_, now - std::max(packet_time(), write_burst)) + time_for(wire_bytes);
  }

  double micros_per_byte_;
  std::uint64_t wire_bytes_ = 0;
  Micros lead_ = write_lead;
  Micros ack_due_ = never;
  Use outbound_;
  Use inbound_;
  Micros busy_until_ = long_ago;
};

}  // namespace grove
