#pragma once

#include <functional>
#include <map>

#include "base/codec.h"

namespace grove::old {

// A repeat that had been sent could be taken back, and another reading put in its place.
enum class Amendment : std::uint8_t { none, withdrawal, replacement, provisional, last = provisional };

struct Reading {
  Round round = 0;
  std::uint32_t position = 0;  // Among the lease's sensors.
  std::uint64_t steps = 0;
  bool is_repeat = false;  // Of a held value that has counted before, so it gets no verdict.
  Amendment amendment = Amendment::none;

  bool operator==(const Reading&) const = default;
  GROVE_FIELDS(round, position, steps, is_repeat, amendment)
};

struct RowReading {
  Round row = 0;
  Reading reading;
};

// A lease's unanswered readings, by the row that carries each. One of an earlier round is in a wave. They
// stay packed as they were stored, since they may fill a spool.
class Rows {
 public:
  using Visit = std::function<void(Round row, const Reading&)>;

  // Takes stored strips of the block of rows from `start` on, and shows them. Throws MalformedInput.
  void add(Round start, ByteView strips, const Visit& visit);
  void add_to_own_row(const Reading& reading);
  void drop_before(Round row);
  void drop_waves_from_row(Round row);
  void drop_waves_before_round(Round round);

  // A strip has one sensor's readings in the block of rows from `start` on, in order and all equally late.
  void for_each_strip(const std::function<void(Round start, std::span<const RowReading>)>& visit) const;
  void for_each(const Visit& visit) const;
  void for_each(RoundRange rows, const Visit& visit) const;

 private:
  // Some strips, and which of their readings are left.
  struct Piece {
    Bytes strips;
    Round first_row = 0;
    Round wave_rows_end = no_round;
    Round first_wave_round = 0;

    void read_strip(ByteReader& in, Round start, const Visit& visit) const;
    void for_each(Round start, const Visit& visit) const;
  };

  std::map<Round, std::vector<Piece>> blocks_;  // By first row.
};

}  // namespace grove::old
