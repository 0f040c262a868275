#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace grove::gateway {

// The latest of a stream of digests.
class DigestWindow {
 public:
  // Another digest passes for one of two million once in 140 million times.
  static constexpr std::size_t digest_bytes = 6;

  // It keeps the last `least`, and up to `most` for the sake of `age`. It may hold twice as many.
  struct Span {
    std::size_t least = 0;
    std::size_t most = 0;
    Micros age = 0;
  };

  explicit DigestWindow(Span span) : span_(span) {}

  void add(std::uint64_t digest) { digests_.push_back(digest & digest_mask); }
  bool contains(std::uint64_t digest);
  std::size_t size() const { return digests_.size(); }
  // Lets old digests go, and returns how many were added since the last call. Those stay.
  std::size_t age(Micros now);

  Bytes stored_form(std::size_t last_count) const;
  // Throws MalformedInput.
  void add_stored(ByteView stored);

 private:
  static constexpr std::uint64_t digest_mask = (std::uint64_t{1} << 8 * digest_bytes) - 1;

  Span span_;
  std::vector<std::uint64_t> digests_;  // Oldest first.
  std::size_t newer_ = 0;               // Where the newer half starts. A place in digests_, like the next.
  std::size_t aged_ = 0;
  std::size_t indexed_ = 0;
  std::optional<Micros> newer_since_;
  absl::flat_hash_set<std::uint64_t> index_;  // Filled only when asked, since most senders never retry.
};

}  // namespace grove::gateway
