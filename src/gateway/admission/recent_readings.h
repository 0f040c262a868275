#pragma once

#include "gateway/admission/digest_window.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// Digests of the latest accepted readings that had times of their own. A filled cell says only that some
// reading is there. These prove that it is the very reading that a sender offers again.
//
// A batch has one digest, the sum of its readings', which proves a retry of all of them in any order and
// among any new ones. The very latest readings can also be proven one by one.
class RecentReadings {
 public:
  static constexpr auto note_key = "recent readings";
  // It is five of Telegraf's full buffers.
  static constexpr std::size_t kept_readings = 50'000;
  static constexpr DigestWindow::Span kept_batches{.least = 5000, .most = 1'000'000, .age = 150 * second};

  // Digests are stored, so the function is part of the spool's format.
  static std::uint64_t digest_of(SensorId sensor, Micros unix_time, std::uint64_t steps) {
    return mixed(mixed(mixed(unix_time) ^ sensor) ^ steps);
  }

  // Forgets all else.
  void restore(std::span<const Bytes> notes);

  // A reading of the present batch is accepted.
  void add(std::uint64_t digest) {
    readings_.add(digest);
    batch_ += digest;
  }
  // Says which of these are retries. Give it all of the present batch's readings that may be.
  std::vector<bool> prove(std::span<const std::uint64_t> digests);
  bool has_reading(std::uint64_t digest) { return readings_.contains(digest); }
  // Store the note with the batch's readings.
  std::optional<InputNote> end_batch(Micros now);

 private:
  static std::uint64_t mixed(std::uint64_t word) {
    word *= 0x9e37'79b9'7f4a'7c15;
    word = (word ^ word >> 32) * 0xd6e8'feb8'6659'fd93;
    return word ^ word >> 32;
  }

  DigestWindow readings_{{kept_readings, kept_readings}};
  DigestWindow batches_{kept_batches};
  std::uint64_t batch_ = 0;
  std::size_t noted_bytes_ = 0;
  Micros stored_until_ = 0;  // When the digests that were stored will have been paid for.
};

}  // namespace grove::gateway
