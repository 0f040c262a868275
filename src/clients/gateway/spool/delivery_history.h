#pragma once

#include <map>
#include <optional>

#include "clients/gateway/spool/arrivals.h"
#include "model/moments/round_set.h"

namespace grove::gateway {

// What a restore has undone in the cells of a lease's held sensors. All other cells are as they were.
struct UndoneCells {
  Round empty_from = 0;             // The log has nothing in these rounds.
  std::vector<RoundSet> emptied;    // Nor in these earlier ones. By position.
  std::vector<HeldReading> resent;  // The amendments that it has lost, of repeats that it has.

  bool is_empty(Round round, std::uint32_t position) const {
    return round >= empty_from || (position < emptied.size() && emptied[position].contains(round));
  }
  GROVE_FIELDS(empty_from, emptied, resent)
};

// What the collector has saved of held sensors outside their own rows, from some point on. It tells what any
// later backup has in their cells.
class DeliveryHistory {
 public:
  struct Point {
    Round row = 0;
    std::uint64_t supplement = 0;

    GROVE_FIELDS(row, supplement)
  };

  DeliveryHistory() = default;
  explicit DeliveryHistory(Point start) : start_(start), newer_start_(start) {}

  // Supplements come in the order of their numbers.
  void add(std::uint64_t number, const HeldReading& supplement);
  void add_wave(std::uint32_t position, Round shift, Round round);
  // Keeps between `runs` and twice as many. All that was added is before `now`.
  void limit(std::size_t runs, Point now);
  // Nothing if the backup is older than the history. Rounds before `closed_below` take nothing more.
  std::optional<UndoneCells> undone_since(Point backup, Round closed_below) const;

  friend void encode(ByteWriter& out, const DeliveryHistory& history);
  friend void decode(ByteReader& in, DeliveryHistory& history);

 private:
  // Supplements of one sensor with numbers in a row: the same one, or the same two, for each round.
  struct Run {
    std::uint64_t number = 0;
    std::uint64_t count = 1;
    HeldReading first;
    std::optional<HeldReading> second;

    HeldReading at(std::uint64_t index) const;
    GROVE_FIELDS(number, count, first, second)
  };
  struct Part {
    std::vector<Run> runs;
    std::map<std::pair<std::uint32_t, Round>, RoundSet> waves;  // By position and shift.
    std::size_t wave_runs = 0;
  };

  Point start_;
  Point newer_start_;
  Part older_;
  Part newer_;
};

}  // namespace grove::gateway
