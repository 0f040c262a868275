#pragma once

#include <optional>

#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// What a new leader presumes of the relays, which go on with an earlier leader's orders until it has given
// its own. A wrong guess costs some refusals and never a count, since the ledger takes no cell twice.
struct Inheritance {
  Plan plan;
  RoundSet members;  // The nodes that keep what they hold.
  Orders own;        // The collector's part of the plan.
  // By when every relay that can reach this replica has dialled it.
  Micros links_due = 0;
};

// Nothing if the campus must be reset, or has never had orders. `ledger` has all entries of earlier terms.
std::optional<Inheritance> inheritance_from(const Ledger& ledger, std::uint64_t term, Micros replica_started);

}  // namespace grove
