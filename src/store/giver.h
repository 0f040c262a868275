#pragma once

#include <map>

#include "store/peer_messages.h"
#include "store/store.h"

namespace grove::store {

// Gives other replicas a store's manifest and blocks. For one thread.
class Giver {
 public:
  // Keeps the reference.
  explicit Giver(const Store& store) : store_(store) {}

  // `is_in_step` says that the store's log has proved to be the leader's. Throws MalformedInput.
  std::optional<PeerMessage> answer(PeerId taker, const PeerMessage& request, bool is_in_step, Micros now);
  // Lets go of the blocks of takers that have fallen silent.
  void forget_idle(Micros now);

 private:
  // Its files stay readable although merges and retention remove them.
  struct Loan {
    BlockSet blocks;
    Micros used_at = 0;
  };

  const Store& store_;
  std::map<PeerId, Loan> loans_;
};

}  // namespace grove::store
