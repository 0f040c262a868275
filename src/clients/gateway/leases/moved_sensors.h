#pragma once

#include <memory>
#include <span>
#include <vector>

#include "clients/gateway/leases/open_rounds.h"
#include "protocol/ledger/former_ids.h"

namespace grove::gateway {

// What a sensor brings along from a lease that had it under an earlier id, or that its new lease does not
// take over. It starts after all that this one has sent, which may be ahead of the clock. The note says which
// of the open cells are empty, so that it can still fill them, and what value it held.
struct SensorPast {
  SensorId sensor = 0;
  SensorId former = 0;  // It may be the same.
  Round open_from = 0;
  std::shared_ptr<const OpenRounds> left;  // It has no sensors if this one has never had a lease.
};

// `inheritance` is of the lease that is taken over. `formers` is in order, oldest first. Throws
// MalformedInput.
std::vector<SensorPast> pasts_in(std::span<const Legacy> legacies,
                                 const std::optional<OpenRounds>& inheritance,
                                 std::span<const FormerId> formers);

}  // namespace grove::gateway
