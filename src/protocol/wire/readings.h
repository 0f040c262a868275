#pragma once

#include <vector>

#include "model/moments/partial.h"

namespace grove {

// A source's raw readings for a run of rounds.
struct Readings {
  std::uint64_t generation = 0;
  RoundRange rounds;
  std::vector<Skip> skips;  // A skip's sensor is a position in the lease, and its cells in `rows` hold 0.
  // One row a round: each sensor's steps in the fewest bits that always fit, padded to a whole byte.
  // Empty if every sensor skips every round.
  ByteView rows;
};

inline void encode(ByteWriter& out, const Readings& readings) {
  encode(out, readings.generation);
  encode(out, readings.rounds);
  encode_skips(out, readings.skips, static_cast<std::uint32_t>(readings.rounds.size()));
  out.raw(readings.rows);
}

// readings.rows points into the input.
inline void decode(ByteReader& in, std::uint32_t sensor_count, Readings& readings) {
  decode(in, readings.generation);
  decode(in, readings.rounds);
  require_format(!readings.rounds.empty() && readings.rounds.size() <= max_partial_rounds,
                 "a frame of readings has no rounds, or too many");
  decode_skips(in, static_cast<std::uint32_t>(readings.rounds.size()), sensor_count, readings.skips);
  readings.rows = in.rest();
}

inline constexpr Micros shortest_batch_interval = 4 * millisecond;

// How long to gather rounds between two frames. Under load frames can be larger at no cost in waiting,
// since rounds queue anyway; `backlog` is the share of a window that is outstanding.
inline Micros batch_interval(Round backlog, Round window) {
  constexpr Micros longest = 20 * millisecond;
  return std::max(shortest_batch_interval,
                  longest * static_cast<Micros>(std::min(backlog, window)) / static_cast<Micros>(window));
}

}  // namespace grove
