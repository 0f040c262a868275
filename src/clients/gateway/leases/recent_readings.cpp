#include "clients/gateway/leases/recent_readings.h"

#include <bit>

namespace grove::gateway {
namespace {

// With 40 bits, a different reading passes for one of 100,000 once in 11 million times.
constexpr std::size_t digest_bytes = 5;

// Digests are stored, so the function is part of the spool's format.
std::uint64_t digest_of(const RecentReadings::Reading& reading) {
  std::uint64_t mixed = 0;
  for (const std::uint64_t part :
       {std::uint64_t{reading.sensor}, static_cast<std::uint64_t>(reading.unix_time), reading.steps}) {
    mixed = (std::rotl(mixed, 32) ^ part) * 0x9e37'79b9'7f4a'7c15;
  }
  return mixed >> (64 - 8 * digest_bytes);
}

}  // namespace

void RecentReadings::restore(std::span<const Bytes> notes) {
  *this = {};
  for (const Bytes& note : notes) digests_.insert(digests_.end(), note.begin(), note.end());
  require_format(digests_.size() % digest_bytes == 0, "the digests of recent readings are cut short");
  noted_end_ = digests_.size();
}

void RecentReadings::add(const Reading& reading) {
  const std::uint64_t digest = digest_of(reading);
  for (std::size_t byte = 0; byte < digest_bytes; ++byte)
    digests_.push_back(static_cast<std::uint8_t>(digest >> (8 * byte)));
}

bool RecentReadings::contains(const Reading& reading) {
  while (indexed_end_ < digests_.size()) {
    std::uint64_t digest = 0;
    for (std::size_t byte = 0; byte < digest_bytes; ++byte)
      digest |= std::uint64_t{digests_[indexed_end_++]} << (8 * byte);
    index_.insert(digest);
  }
  return index_.contains(digest_of(reading));
}

std::optional<InputNote> RecentReadings::take_note() {
  const std::size_t added = digests_.size() - noted_end_;
  if (added == 0) return std::nullopt;
  const auto last = [&](std::size_t size) {
    return Bytes(digests_.end() - static_cast<std::ptrdiff_t>(size), digests_.end());
  };
  const std::size_t kept = std::max(added, min_kept * digest_bytes);
  const bool replaces = digests_.size() > kept + min_kept * digest_bytes;
  if (replaces) {
    digests_ = last(kept);
    index_ = {};
    indexed_end_ = 0;
  }
  noted_end_ = digests_.size();
  return InputNote{note_key, replaces, last(replaces ? kept : added)};
}

}  // namespace grove::gateway
