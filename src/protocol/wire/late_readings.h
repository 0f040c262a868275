#pragma once

#include <utility>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

struct LateReading {
  enum class Kind : std::uint8_t {
    plain,
    withdrawal,   // The cell holds this value, and is to be empty again.
    provisional,  // It stays out of its series' extremes, so that it can be withdrawn.
  };

  Round round = 0;
  std::uint32_t position = 0;  // In the lease.
  std::uint64_t steps = 0;     // In a withdrawal, packed RepeatSteps.
  Kind kind = Kind::plain;

  bool withdraws() const { return kind == Kind::withdrawal; }
  auto cell() const { return std::pair(round, position); }
};

// A supplement as its source sends it. Only one may be unanswered.
struct LateReadings {
  static constexpr auto type = MessageType::late_readings;
  std::uint64_t generation = 0;
  std::uint64_t first = 0;
  Seal seal;
  std::vector<LateReading> readings;  // In order of cells.
  // Likewise. These two take no room while both are empty.
  std::vector<LateReading> withdrawn;
  std::vector<LateReading> provisional;

  std::vector<LateReading>& of(LateReading::Kind kind) {
    if (kind == LateReading::Kind::plain) return readings;
    return kind == LateReading::Kind::withdrawal ? withdrawn : provisional;
  }
};

inline void encode_cells(ByteWriter& out, const std::vector<LateReading>& readings) {
  out.number(readings.size());
  Round previous = 0;
  for (const LateReading& reading : readings) {
    out.number(reading.round - std::exchange(previous, reading.round));
    out.number(reading.position);
    out.number(reading.steps);
  }
}

inline std::vector<LateReading> decode_cells(ByteReader& in, std::size_t most, LateReading::Kind kind) {
  std::vector<LateReading> readings(in.number<std::size_t>(std::min(in.remaining(), most)));
  Round round = 0;
  for (LateReading& reading : readings) {
    round += in.number(no_round - 1 - round);
    reading = {round, in.number<std::uint32_t>(), in.number(), kind};
  }
  const auto disorder = std::ranges::adjacent_find(readings, std::greater_equal(), &LateReading::cell);
  require_format(disorder == readings.end(), "late readings are out of order");
  return readings;
}

inline void encode(ByteWriter& out, const LateReadings& message) {
  encode(out, message.generation);
  encode(out, message.first);
  encode(out, message.seal);
  encode_cells(out, message.readings);
  if (message.withdrawn.empty() && message.provisional.empty()) return;
  encode_cells(out, message.withdrawn);
  encode_cells(out, message.provisional);
}

inline void decode(ByteReader& in, LateReadings& message) {
  decode(in, message.generation);
  decode(in, message.first);
  decode(in, message.seal);
  std::size_t room = max_supplement_readings;
  using enum LateReading::Kind;
  for (const LateReading::Kind kind : {plain, withdrawal, provisional}) {
    message.of(kind) = kind != plain && in.done() ? std::vector<LateReading>() : decode_cells(in, room, kind);
    room -= message.of(kind).size();
  }
  require_format(message.seal.below < no_round, "a seal out of range");
}

}  // namespace grove
