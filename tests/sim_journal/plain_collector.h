#pragma once

#include "contract/contract.h"
#include "protocol/rosters/host_entry.h"
#include "protocol/rosters/roster_keeper.h"

namespace grove::sim {

using journal::JournalId;

struct PlainCell {
  Round round = 0;
  SensorId sensor = 0;
  std::uint64_t value = 0;

  GROVE_FIELDS(round, sensor, value)
};

// What a journal has committed: all of its cells from a round on.
struct Delivery {
  Round from = 0;
  std::vector<PlainCell> cells;
  Round sealed_below = 0;
};

// The real roster keepers, beside a table of cells that stands in for the trees and the log. Each journal has
// its own sensors and their series for good.
class PlainCollector {
 public:
  static constexpr SensorId sensor_count = 4;
  static constexpr SeriesId journal_count = 2;
  static SeriesId journal_of(SensorId sensor) { return sensor % journal_count; }

  struct Log {
    std::map<JournalId, journal::RosterKeeper> keepers;
    std::map<std::pair<Round, SensorId>, std::uint64_t> cells;
    std::array<Round, journal_count> sealed_below{};
    Round final_below = 0;
  };

  // It shows its results to the contract.
  explicit PlainCollector(contract::Contract& contract);

  const Log& log() const { return log_; }
  void restore(const Log& backup);
  journal::RosterAnswer take(JournalId journal, const journal::RosterRequest& request) {
    return log_.keepers[journal].take(request, history_);
  }
  // Returns the first round that it lacks.
  Round take(JournalId journal, const Delivery& delivery);
  void give_up_all_but(JournalId journal, const journal::HostName& host) {
    log_.keepers[journal].give_up_all_but({host}, history_);
  }

 private:
  void publish(Round round);

  contract::Contract& contract_;
  HistoryId history_ = 0;
  Log log_;
};

}  // namespace grove::sim
