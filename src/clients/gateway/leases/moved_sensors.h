#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "clients/gateway/leases/open_rounds.h"
#include "protocol/ledger/former_ids.h"

namespace grove::gateway {

// A sensor's new id starts after all that its last lease has sent, which may be ahead of the clock. This
// remembers which of the open cells that lease left empty, so that the new id can still fill them, and what
// value it held. Without that knowledge, as after a restart, such readings are refused.
class MovedSensors {
 public:
  // What a new id has from its former one.
  struct Past {
    SensorId sensor = 0;
    SensorId former = 0;
    Round open_from = 0;
    std::shared_ptr<const OpenRounds> left;
  };

  // A lease has said goodbye, in this history.
  void note_goodbye(const OpenRounds& left, HistoryId history, const Campus& campus);
  // For a lease that is granted: its own sensors may get more readings. `formers` is in order, oldest first.
  // `terms` has the collector's starts, and `inherited` the sensors of the lease that it takes over.
  std::vector<Past> take(const LeaseTerms& terms, std::span<const SensorId> inherited,
                         std::span<const FormerId> formers, HistoryId history);

 private:
  HistoryId history_ = 0;
  std::map<SensorId, std::shared_ptr<const OpenRounds>> by_former_id_;
};

}  // namespace grove::gateway
