#pragma once

#include <queue>

#include "protocol/relay/pending_rounds.h"
#include "protocol/relay/receipts.h"

namespace grove {

// A partial on its way up, with what it is made of.
struct Outgoing {
  Route route;
  Partial partial;
  std::vector<Share> shares;
};

// Rounds that merge while they wait, with the receipts that they belong to.
class Lane {
 public:
  // Blocks are only how the sums are stored, so they change size when there are none.
  void add(const Partial& partial, std::uint32_t receipt, std::uint32_t block_rounds);
  // As PendingRounds::take.
  bool take(Round end, std::size_t max_bytes, Outgoing& outgoing);

  const PendingRounds& pending() const { return pending_; }

 private:
  struct Held {
    RoundRange rounds;
    std::uint32_t receipt = 0;
    bool operator<(const Held& other) const { return rounds.first > other.rounds.first; }
  };

  std::uint32_t block_rounds_ = 1;
  PendingRounds pending_{block_rounds_};
  std::priority_queue<Held> held_;
};

}  // namespace grove
