#pragma once

#include <map>
#include <optional>

#include "clients/gateway/spool/arrivals.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"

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
// later backup has in their cells. It passes from each lease to the next, since a backup may have an earlier
// one.
class DeliveryHistory {
 public:
  struct Point {
    Round row = 0;
    std::uint64_t supplement = 0;

    GROVE_FIELDS(row, supplement)
  };

  struct Stint {
    std::uint64_t incarnation = 0;
    Round first_row = no_round;  // Its sensors may have brought cells in earlier rounds from elsewhere.
    std::uint64_t earlier_supplements = 0;
    SensorSet sensors;  // Those that all later leases have had too.

    GROVE_FIELDS(incarnation, first_row, earlier_supplements, sensors)
  };
  // What a backup has of one lease.
  struct Backup {
    RoundSet rows;
    std::uint64_t supplements = 0;
    Round closed_below = 0;  // These rounds take nothing more.
  };

  DeliveryHistory() = default;
  explicit DeliveryHistory(Point start) : start_(start), newer_start_(start) {}

  // The present lease has passed these rows. Only the first call counts.
  void note_passed(Round rows) { present_.first_row = std::min(present_.first_row, rows); }
  // Supplements come in the order of their numbers, which are the present lease's.
  void add(std::uint64_t number, const HeldReading& supplement);
  void add_wave(std::uint32_t position, Round shift, Round round);
  // Keeps between `runs` and twice as many. All that was added is before `now`.
  void limit(std::size_t runs, Point now);
  void forget_before(Round round);
  // The present lease has had all of its supplements answered.
  void end_lease(std::uint64_t incarnation, std::uint64_t supplements, SensorSet sensors);
  // Positions were among the sensors `from`, and are among `to` from now on.
  void renumber(std::span<const SensorId> from, std::span<const SensorId> to);

  // Of the present lease, only the numbers are known.
  const Stint& present() const { return present_; }
  // Null if it is not among the earlier leases.
  const Stint* former(std::uint64_t incarnation) const;
  // Nothing if the backup is older than the history.
  std::optional<UndoneCells> undone_since(const Stint& lease, const Backup& backup,
                                          std::size_t sensor_count) const;

  friend void encode(ByteWriter& out, const DeliveryHistory& history);
  friend void decode(ByteReader& in, DeliveryHistory& history);
  static DeliveryHistory of_format_5(ByteReader& in);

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

    void count_wave_runs();
  };

  std::vector<RoundSet> emptied_rows(const Backup& backup, std::size_t sensor_count) const;

  // Supplements are numbered through all the leases here.
  Point start_;
  Point newer_start_;
  Part older_;
  Part newer_;
  Stint present_;
  std::vector<Stint> formers_;
};

}  // namespace grove::gateway
