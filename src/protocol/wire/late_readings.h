#pragma once

#include <utility>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

struct LateReading {
  Round round = 0;
  std::uint32_t position = 0;  // In the lease.
  std::uint64_t steps = 0;

  auto cell() const { return std::pair(round, position); }
};

// A supplement as its source sends it. Only one may be unanswered.
struct LateReadings {
  static constexpr auto type = MessageType::late_readings;
  std::uint64_t generation = 0;
  std::uint64_t first = 0;
  Seal seal;
  std::vector<LateReading> readings;  // In order of cells.
};

inline void encode(ByteWriter& out, const LateReadings& message) {
  encode(out, message.generation);
  encode(out, message.first);
  encode(out, message.seal);
  out.number(message.readings.size());
  Round previous = 0;
  for (const LateReading& reading : message.readings) {
    out.number(reading.round - std::exchange(previous, reading.round));
    out.number(reading.position);
    out.number(reading.steps);
  }
}

inline void decode(ByteReader& in, LateReadings& message) {
  decode(in, message.generation);
  decode(in, message.first);
  decode(in, message.seal);
  message.readings.resize(in.number<std::size_t>(std::min(in.remaining(), max_supplement_readings)));
  Round round = 0;
  for (LateReading& reading : message.readings) {
    round += in.number(no_round - 1 - round);
    reading = {round, in.number<std::uint32_t>(), in.number()};
  }
  const auto disorder =
      std::ranges::adjacent_find(message.readings, std::greater_equal(), &LateReading::cell);
  require_format(disorder == message.readings.end(), "late readings are out of order");
  require_format(message.seal.below < no_round, "a seal out of range");
}

}  // namespace grove
