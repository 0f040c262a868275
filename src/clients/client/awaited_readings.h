#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/fifo.h"
#include "base/units.h"

namespace grove {

// Which readings of one source still lack a verdict, at a bit each. A source answers for rectangles of
// rounds and sensors, which include skips; this turns them into each round's readings. The source's own
// buffer limit bounds it.
class AwaitedReadings {
 public:
  using Visit = std::function<void(Round round, std::span<const std::size_t> places)>;

  // `places` has what to call each of the source's sensors.
  explicit AwaitedReadings(std::vector<std::size_t> places);

  std::span<const std::size_t> places() const { return places_; }
  bool empty() const { return rows_.empty() && full_.empty(); }

  void add(Round round, std::span<const std::uint64_t> steps);
  // A round with no skip. An unbroken run of them takes no memory.
  void add_full(Round round) {
    if (round != full_.end) {
      spell_out_full_rounds();
      full_ = {round, round};
    }
    ++full_.end;
  }

  // Visits the awaited readings in the rectangle, a round at a time, and forgets them.
  void answer(RoundRange rounds, std::size_t first_sensor, std::size_t end_sensor, const Visit& visit);

 private:
  struct Row {
    Round round = 0;
    std::size_t awaited = 0;  // At 0, its bits mean nothing.
  };

  void push(Row row);
  void spell_out_full_rounds();
  std::span<const std::size_t> take(std::size_t row, std::size_t first_sensor, std::size_t end_sensor);

  RoundRange full_;  // After all of rows_.
  std::vector<std::size_t> places_;
  std::size_t words_per_row_;
  Fifo<Row> rows_;
  Fifo<std::uint64_t> absent_;  // A bit is set for a skip, and for a reading that has its verdict.
  std::vector<std::size_t> taken_;
};

}  // namespace grove
