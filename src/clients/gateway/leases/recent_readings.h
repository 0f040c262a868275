#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>

#include "clients/gateway/spool/spool.h"

namespace grove::gateway {

// Digests of the latest accepted readings that had times of their own. A filled cell says only that some
// reading is there. These prove that it is the very reading that a sender offers again.
class RecentReadings {
 public:
  static constexpr auto note_key = "recent readings";
  // At least this many are remembered, and all of the last batch. It is five of Telegraf's full buffers.
  static constexpr std::size_t min_kept = 50'000;

  struct Reading {
    SensorId sensor = 0;
    Micros unix_time = 0;
    std::uint64_t steps = 0;
  };

  // Forgets all else.
  void restore(std::span<const Bytes> notes);
  void add(const Reading& reading);
  bool contains(const Reading& reading);
  // What was added since the last call. Store it with those readings.
  std::optional<InputNote> take_note();

 private:
  Bytes digests_;              // Oldest first.
  std::size_t noted_end_ = 0;  // Places in digests_, like the next.
  std::size_t indexed_end_ = 0;
  absl::flat_hash_set<std::uint64_t> index_;  // Filled only when asked, since most senders never retry.
};

}  // namespace grove::gateway
