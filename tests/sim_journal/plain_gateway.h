#pragma once

#include "gateway/journal/journal.h"
#include "sim_journal/plain_collector.h"

namespace grove::sim {

// The least gateway that can keep the contract: a table of cells and a seal, on the real journal.
class PlainGateway {
 public:
  // Keeps the references. It gives its answers to the contract.
  PlainGateway(journal::Journal& journal, contract::Contract& contract)
      : journal_(journal), contract_(contract) {}

  void take(const contract::Reading& reading, std::function<void()> on_success);
  void deliver_from(Round round) { lacks_from_ = round; }
  void seal(Round below);
  void write_snapshot();
  // Call it after each poll of the journal.
  void follow_journal();
  std::optional<Delivery> delivery() const;

 private:
  // A record. Applying a snapshot to the state that it was made of changes nothing.
  struct Change {
    std::vector<PlainCell> cells;
    Round sealed_below = 0;

    GROVE_FIELDS(cells, sealed_below)
  };
  struct Fold {
    journal::Position last;
    std::map<std::pair<Round, SensorId>, std::uint64_t> cells;
    Round sealed_below = 0;

    void read_through(LogIndex index, const journal::Copy& copy);
    std::vector<PlainCell> cells_from(Round round) const;
  };
  struct Waiting {
    journal::Position position;
    std::function<void()> on_commit;
  };

  bool prepare();
  void write(const Change& change);

  journal::Journal& journal_;
  contract::Contract& contract_;
  Fold written_;
  Fold committed_;
  std::vector<Waiting> waiting_;
  Round lacks_from_ = 0;
};

}  // namespace grove::sim
