#pragma once

#include "contract/contract.h"
#include "protocol/rosters/roster_keeper.h"
#include "protocol/seats/seat_book.h"

namespace grove::sim {

struct SeatCell {
  Round round = 0;
  SensorId seat = 0;
  std::uint64_t value = 0;

  GROVE_FIELDS(round, seat, value)
};

// What a journal has committed: all of its cells from a round on.
struct Delivery {
  SeatTable seats;
  Round from = 0;
  std::vector<SeatCell> cells;
  Round sealed_below = 0;
};

struct DeliveryAnswer {
  SeatOffer offer;
  Round lacks_from = 0;
};

// The real roster keepers and seat book, around a table of cells that stands in for the trees and the log.
class PlainCollector {
 public:
  static constexpr SeriesId series_count = 3;

  struct Log {
    std::map<JournalId, journal::RosterKeeper> keepers;
    SeatBook book;
    std::size_t edit_count = 0;
    std::map<std::pair<Round, SensorId>, std::uint64_t> cells;
    std::array<Round, series_count> complete_below{};
    Round final_below = 0;
  };

  // It shows its results to the contract.
  explicit PlainCollector(contract::Contract& contract) : contract_(contract) {}

  const Log& log() const { return log_; }
  // Nothing if the newest campus lacks the sensor.
  std::optional<JournalId> journal_of(SensorNumber sensor) const;

  // Without a journal, it removes the sensor.
  void edit(SensorNumber sensor, std::optional<JournalId> journal, SeriesId series);
  void restore(const Log& backup, Round present);
  journal::RosterAnswer take(JournalId journal, const journal::RosterRequest& request);
  DeliveryAnswer take(JournalId journal, const Delivery& delivery);
  void give_up_all_but(JournalId journal, const journal::HostName& host) {
    log_.keepers[journal].give_up_all_but(host, history_);
  }
  void publish(Round present);

 private:
  struct Edit {
    SensorNumber sensor = 0;
    std::optional<JournalId> journal;
    SeriesId series = 0;
  };

  void apply_edits();
  contract::Totals totals_of(SeriesId series, Round round) const;

  contract::Contract& contract_;
  std::vector<Edit> edits_;  // The operator's, which outlive a restore. A seat's id is its edit's index.
  HistoryId history_ = 0;
  Log log_;
};

}  // namespace grove::sim
