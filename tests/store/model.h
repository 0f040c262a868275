#pragma once

#include <set>

#include "sim/network.h"
#include "store/query.h"
#include "store/store.h"

namespace grove::store {

// A random log of single readings, with late backlogs, gaps and wrong clocks. It answers a query by going
// through all of them, and knows nothing of levels or blocks.
class Model {
 public:
  Model(std::uint64_t seed, std::size_t entry_count);

  // Small, so that few entries fill many pages and partitions.
  const Tuning& tuning() const { return tuning_; }
  LogIndex last_index() const { return log_.back().entry.index; }
  // The round that the log's clock had reached.
  Round present_at(LogIndex index) const;

  // Offers the first entry that the store lacks. False if there is none, or the store refuses it.
  bool append_next(Store& store) const;
  // Appends up to there, flushing and compacting as it goes.
  void fill(Store& store, LogIndex through) const;

  // Compares a few random queries of each kind. Only rounds before `allowed` may have been dropped.
  void check(const Snapshot& snapshot, sim::Random& random, const Horizon& allowed = {}) const;
  // Compares every round and whole unit of time that has a reading, which reads every cell that is stored.
  void check_all(const Snapshot& snapshot) const;

 private:
  struct Reading {
    SeriesId series;
    Round round;
    SensorId sensor;
    std::uint64_t value;
    std::uint64_t copies;  // So that sums can be as wide as a year's.
  };
  struct LoggedEntry {
    Entry entry;
    std::vector<Reading> readings;
  };
  struct Expected;

  static void add_round(std::vector<Reading>& out, SeriesId series, Round round, sim::Random& random);
  std::vector<Reading> readings_of(const Snapshot& snapshot) const;
  std::set<Round> occupied(const Snapshot& snapshot, RoundRange rounds, SeriesId series) const;
  RoundRange window_of(Round round, Micros length) const;
  void compare(const Snapshot& snapshot, const Columns& columns, const Table& table) const;
  void check_occupied(const Snapshot& snapshot, RoundRange rounds, sim::Random& random) const;
  void check_scan(const Snapshot& snapshot, RoundRange rounds, Micros length, sim::Random& random) const;

  RoundClock clock_;
  Tuning tuning_;
  std::vector<LoggedEntry> log_;
};

inline void settle(Store& store) {
  while (store.compact() || store.flush()) {
  }
}

}  // namespace grove::store
