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

  // What only a gateway sends. The fields are as in a Supplement.
  struct OfGateway {
    std::uint64_t numbers = 0;  // How many it takes.
    std::vector<Repeat> repeats;
    Round repeated_below = 0;
    bool has_gap = false;

    GROVE_FIELDS(numbers, repeats, repeated_below, has_gap)
  };

  std::uint64_t generation = 0;
  std::uint64_t first = 0;
  Seal seal;
  std::vector<LateReading> readings;  // In order of cells.
  std::optional<Ride> ride;
  Trailing<OfGateway> of_gateway;
};

inline void encode(ByteWriter& out, const LateReadings& message) {
  encode_all(out, message.generation, message.first, message.seal, message.readings.size());
  Round previous = 0;
  for (const LateReading& reading : message.readings)
    encode_all(out, reading.round - std::exchange(previous, reading.round), reading.position, reading.steps);
  encode_all(out, message.ride, message.of_gateway);
}

inline void decode(ByteReader& in, LateReadings& message) {
  decode_all(in, message.generation, message.first, message.seal);
  message.readings.resize(in.number<std::size_t>(std::min(in.remaining(), max_supplement_readings)));
  Round round = 0;
  for (LateReading& reading : message.readings) {
    round += in.number(no_round - 1 - round);
    reading = {round, in.number<std::uint32_t>(), in.number()};
  }
  decode(in, message.ride);
  // Clang cannot default-construct a nested struct in an optional member.
  message.of_gateway.reset();
  if (!in.done()) message.of_gateway = decoded<LateReadings::OfGateway>(in);
  const auto disorder =
      std::ranges::adjacent_find(message.readings, std::greater_equal(), &LateReading::cell);
  require_format(disorder == message.readings.end(), "late readings are out of order");
  const auto& more = message.of_gateway;
  require_format(std::max({message.seal.below, message.first, more ? more->numbers : 0,
                           more ? more->repeated_below : 0}) < no_round,
                 "a supplement is out of range");
}

}  // namespace grove
