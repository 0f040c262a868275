#include "protocol/relay/pending_names.h"

#include "base/assert.h"

namespace grove {

void PendingNames::add(const Partial& partial, std::uint32_t offset, bool has_room_for_skips) {
  const bool names_all = partial.names_all && (has_room_for_skips || partial.skips.empty());
  if (names_all) {
    for (const Skip& skip : partial.skips)
      skips_.push_back({skip.sensor, skip.first + offset, skip.end + offset});
  }
  if (partial.silent.empty() && names_all) return;
  const auto continued = std::ranges::find_if(silences_, [&](const Silence& silence) {
    return silence.end == offset && silence.names_all == names_all && silence.sensors == partial.silent;
  });
  if (continued != silences_.end()) {
    continued->end += partial.round_count();
  } else {
    silences_.push_back({offset, offset + partial.round_count(), partial.silent, names_all});
    silence_bytes_ += silences_.back().size_bytes();
  }
}

void PendingNames::take(std::uint32_t offset, Partial& partial) {
  const std::uint32_t end = offset + partial.round_count();
  take_silences(offset, end, partial);
  // A list with holes answers no question, so it is not worth its room.
  if (!partial.names_all) partial.skips.clear();
  for (Skip& skip : skips_) {
    if (skip.first >= end) continue;
    if (partial.names_all)
      partial.skips.push_back({skip.sensor, skip.first - offset, std::min(skip.end, end) - offset});
    skip.first = end;
  }
  std::erase_if(skips_, [](const Skip& skip) { return skip.first >= skip.end; });
  normalize_skips(partial.skips);
}

// A sensor that is silent in only some of the rounds has plain skips.
void PendingNames::take_silences(std::uint32_t first, std::uint32_t end, Partial& partial) {
  std::vector<SensorRange> throughout;
  partial.skips.clear();
  partial.names_all = true;
  for (Silence& silence : silences_) {
    if (silence.first >= end) continue;
    partial.names_all &= silence.names_all;
    if (silence.first == first && silence.end >= end) {
      throughout.insert(throughout.end(), silence.sensors.ranges().begin(), silence.sensors.ranges().end());
    } else {
      silence.sensors.for_each([&](SensorId sensor) {
        partial.skips.push_back({sensor, silence.first - first, std::min(silence.end, end) - first});
      });
    }
    silence.first = end;
    if (silence.first >= silence.end) silence_bytes_ -= silence.size_bytes();
  }
  std::erase_if(silences_, [](const Silence& silence) { return silence.first >= silence.end; });

  normalize_skips(partial.skips);
  const auto spans = [&](const Skip& skip) { return skip.end - skip.first == end - first; };
  for (const Skip& skip : partial.skips) {
    if (spans(skip)) throughout.push_back({skip.sensor, skip.sensor + 1});
  }
  std::erase_if(partial.skips, spans);
  std::optional<SensorSet> silent = SensorSet::from_disjoint(std::move(throughout));
  GROVE_ASSERT(silent.has_value());  // The parts' covers are disjoint.
  partial.silent = std::move(*silent);
}

}  // namespace grove
