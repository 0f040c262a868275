#pragma once

#include <optional>

#include "protocol/wire/channel.h"

namespace grove {

// Measures a connection whose network carries less than is written to it. While what was written a sample
// ago is still on its way, the network is never idle, so what it delivers is its rate. The kernel says what
// is on its way, since a peer that is short of processors reports late too.
class DeliveryGauge {
 public:
  // Enough for a measure that is good to a tenth.
  static constexpr std::size_t measured_bytes = 12 * Pacer::packet_bytes;

  struct Sample {
    Micros time = 0;
    std::uint64_t written_bytes = 0;
    std::uint64_t wire_bytes = 0;  // The same with headers, and the ACKs that share the link.
    std::uint64_t delivered_bytes = 0;
  };
  static Sample sample_of(const Channel& channel, const Transit& transit, Micros now);
  static double mbps_between(const Sample& first, const Sample& last);

  struct Reading {
    bool is_congested = false;
    std::optional<double> mbps;  // Once it has been congested for long enough.
  };
  // Nothing unless a sample was due. With `is_kept_busy`, our own pace is known to leave the network no rest.
  std::optional<Reading> sample(const Channel& channel, bool is_kept_busy, Micros now);
  // Whether it has lately been congested and still delivered, which a cut link does not.
  bool was_crawling(Micros now) const { return now < crawls_until_; }
  // What the network held at the last sample, if it was congested, or 0.
  std::uint64_t queued_bytes() const {
    return is_congested_ ? last_.written_bytes - last_.delivered_bytes : 0;
  }

 private:
  bool is_congested_ = false;
  Micros crawls_until_ = 0;
  Sample last_;
  std::optional<Sample> congested_since_;
};

}  // namespace grove
