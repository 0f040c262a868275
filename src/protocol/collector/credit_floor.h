#pragma once

#include <vector>

#include "model/moments/weighted_median.h"
#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// Decides credit, on the leader's clock. Sources may send a window past the floor, which keeps them close
// enough to merge and shares full links equally. So the floor waits for a source that is behind but moves at
// a rate near the plan's. One that is slow or has stopped can cost the others half a window of their credit
// and no more, and one that is a whole window behind costs them nothing.
class CreditFloor {
 public:
  const Credit& credit() const { return credit_; }
  void on_mark(const Mark& mark, const Tempo& tempo, Micros now);
  void update(const Ledger& ledger, const Tempo& tempo, Micros now);
  // How fast most sources have lately moved. It is remembered through the stall that a failure causes.
  double rounds_per_s() const { return std::max(speed_, earlier_speed_); }
  bool is_loaded(Micros now) const { return now < loaded_until_; }
  // When the floor may move with no help from the log.
  Micros next_change() const { return next_change_; }

 private:
  // Kept under the first starter of each lease.
  struct Motion {
    Round position = no_round;  // Past its newest round. Holes before that are filled on the side.
    Micros moved_at = 0;
    Round sampled_position = 0;
    Micros sampled_at = 0;
    bool is_fast = true;
  };

  void set(Round floor, Round front, Micros now);

  Credit credit_{.serial = 1};
  std::vector<Motion> motions_;
  std::vector<WeightedRound> moving_;
  Round sampled_front_ = 0;
  Micros sampled_at_ = 0;
  double speed_ = 0;
  double earlier_speed_ = 0;
  Micros loaded_until_ = 0;
  Micros next_change_ = never;
};

}  // namespace grove
