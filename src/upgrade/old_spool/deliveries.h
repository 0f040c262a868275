#pragma once

#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"
#include "upgrade/old_spool/rows.h"

namespace grove::old {

// What the collector has saved of held sensors outside their own rows, from some row and number on. It passed
// from each lease to the next, and tells what any later backup has in their cells.
struct Deliveries {
  // One lease. Supplements are numbered through all of them.
  struct Stint {
    std::uint64_t incarnation = 0;
    Round first_row = no_round;
    std::uint64_t first_number = 0;
    SensorSet sensors;  // Those that all later leases have had too.

    GROVE_FIELDS(incarnation, first_row, first_number, sensors)
  };
  // Supplements of one sensor with numbers in a row: the same one, or the same two, for each round.
  struct Run {
    std::uint64_t number = 0;
    std::uint64_t count = 1;
    Reading first;
    std::optional<Reading> second;

    Reading at(std::uint64_t index) const;
    GROVE_FIELDS(number, count, first, second)
  };

  Round first_row = 0;
  std::uint64_t first_number = 0;
  std::vector<Run> runs;
  std::map<std::pair<std::uint32_t, Round>, RoundSet> waves;  // By position and shift.
  Stint present;
  std::vector<Stint> formers;

  // Throws MalformedInput.
  static Deliveries read(ByteReader& in, unsigned format, std::size_t sensor_count);
  // In the order of their numbers, which are the present lease's.
  void add(std::uint64_t number, const Reading& supplement);
  // The present lease had the sensors `from`, and the next has `to`.
  void pass_on(std::uint64_t incarnation, std::uint64_t supplements, std::span<const SensorId> from,
               std::span<const SensorId> to);
};

}  // namespace grove::old
