#pragma once

#include <list>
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
  // As PendingRounds::take. If it fails, the lane is emptied, and `outgoing` gets the shares of all it held.
  bool take(Round end, std::size_t max_bytes, Outgoing& outgoing);

  const PendingRounds& pending() const { return pending_; }

 private:
  struct Held {
    RoundRange rounds;
    std::uint32_t receipt = 0;
    bool operator<(const Held& other) const { return rounds.first > other.rounds.first; }
  };

  std::size_t most_series_ = 1;
  std::uint32_t block_rounds_ = 1;
  PendingRounds pending_{block_rounds_};
  std::priority_queue<Held> held_;
};

// Partials that must not merge, in the order in which they came.
class LoneLane {
 public:
  void add(Partial partial, std::uint32_t receipt);
  // The first one's next rounds, up to about max_bytes.
  void take(std::size_t max_bytes, Outgoing& outgoing);

  bool empty() const { return waiting_.empty(); }
  std::size_t size_bytes() const { return size_bytes_; }

 private:
  struct Waiting {
    Partial partial;
    std::uint32_t receipt = 0;
    Round next = 0;
  };

  std::list<Waiting> waiting_;
  std::size_t size_bytes_ = 0;
};

}  // namespace grove
