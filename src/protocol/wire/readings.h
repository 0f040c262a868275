#pragma once

#include <map>

#include "model/moments/partial.h"
#include "protocol/rows/row_coder.h"
#include "protocol/tuning.h"

namespace grove {

// A source's readings for a run of rounds, as its relay has decoded them.
struct Readings {
  RoundRange rounds;
  bool has_rows = false;  // If not, every sensor skips every round.
  Padded<Cell> rows;
};

// The most shifts that one source may use.
inline constexpr std::size_t max_source_waves = 128;

// Late readings in the rows of a source's next frame. Each is of the round `shift` before its row.
struct WaveReadings {
  Round shift = 0;
  Readings readings;
};

// Each wave of a connection has a coder of its own, since its sensors and their values differ.
class WaveCoders {
 public:
  // The body of MessageType::wave_readings, with as many of the rows as one frame takes. Returns its rows.
  RoundRange encode(ByteWriter& out, std::uint64_t generation, Round shift, Round first,
                    std::span<const Cell> rows, const RowLayout& layout);
  // Reads what follows the generation. Throws MalformedInput.
  void decode(ByteReader& in, const RowLayout& layout, WaveReadings& wave);

 private:
  std::map<Round, RowCoder> by_shift_;
};

// The body of MessageType::coded_readings, with as many of the rows as fill max_bytes. Returns its rounds.
RoundRange encode_coded_readings(ByteWriter& out, std::uint64_t generation, Round first,
                                 std::span<const Cell> rows, std::size_t max_bytes, RowCoder& coder);
// The body of a MessageType::readings in which every sensor skips every round.
void encode_empty_readings(ByteWriter& out, std::uint64_t generation, RoundRange rounds);

// These read what follows the generation, and throw MalformedInput.
void decode_coded_readings(ByteReader& in, RowCoder& coder, Readings& readings);
void decode_plain_readings(ByteReader& in, const RowLayout& layout, Readings& readings);

// How long to gather rounds between two frames. Under load frames can be larger at no cost in waiting,
// since rounds queue anyway; `backlog` is the share of a window that is outstanding.
inline Micros batch_interval(Round backlog, Round window) {
  return std::max(
      shortest_batch_interval,
      longest_batch_interval * static_cast<Micros>(std::min(backlog, window)) / static_cast<Micros>(window));
}

}  // namespace grove
