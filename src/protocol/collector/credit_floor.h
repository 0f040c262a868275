#pragma once

#include <vector>

#include "model/moments/weighted_median.h"
#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// Decides credit, on the leader's clock. Sources may send a window past the floor, which keeps them close
// enough to merge. While the campus has room, a source that is slow or has stopped can cost the others half a
// window of their credit and no more, and one that has fallen below the floor costs them nothing. In
// overload, going faster than the slowest would only take capacity from it, so the floor waits for all that
// are healthy.
class CreditFloor {
 public:
  const Credit& credit() const { return credit_; }
  Round front() const { return front_; }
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
    // As shares of the plan's rate.
    double pace = 1;
    double usual_pace = 1;
  };

  void observe(const Ledger& ledger, const Tempo& tempo, Micros now);
  Round find_front(const Ledger& ledger, const Tempo& tempo, Micros now);
  void set(Round floor, Round front, const Tempo& tempo, Micros now);

  Credit credit_{.serial = 1};
  std::vector<Motion> motions_;
  std::vector<WeightedRound> moving_;
  Round front_ = 0;
  Round sampled_front_ = 0;
  Micros sampled_at_ = 0;
  double speed_ = 0;
  double earlier_speed_ = 0;
  Micros loaded_until_ = 0;
  Micros next_change_ = never;
};

}  // namespace grove
