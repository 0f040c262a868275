#pragma once

#include <span>
#include <vector>

#include "model/moments/round_set.h"
#include "model/moments/weighted_median.h"
#include "protocol/wire/messages.h"

namespace grove {

// Decides the floor, from which credit is counted. It keeps sources close enough to merge.
//
// While the campus has room, a source that is slow or has stopped can cost the others half a window of their
// credit and no more. In overload, going faster than the slowest would only take capacity from it, so the
// floor waits for the first gap of every healthy source. A source that is below the floor costs the others
// nothing.
class CreditFloor {
 public:
  struct Source {
    std::uint32_t key = 0;  // Small, and the same for as long as its lease lasts.
    std::uint32_t sensors = 0;
    const RoundSet* rounds = nullptr;  // Those that the log holds.
  };
  struct Terms {
    Tempo tempo;
    Round window = 0;
    bool is_loaded = false;
    bool has_queue = false;   // Some link or segment has.
    double rounds_per_s = 0;  // The most that the campus has lately made.
  };

  void update(std::span<const Source> sources, const Terms& terms, Micros now);
  // For when nobody is far enough from this round to matter.
  void set_all_at(Round round);

  Round floor() const { return floor_; }
  // Where most sensors are. It is never below the floor.
  Round front() const { return front_; }
  // How many rounds the log holds of the moving source that has fewest.
  Round rear() const { return rear_; }
  // When the floor may move with no help from the log.
  Micros next_change() const { return next_change_; }

 private:
  struct Motion {
    Round position = no_round;  // Past its newest round. Holes before that are filled on the side.
    Round count = 0;            // Of its rounds in the log.
    Micros moved_at = 0;
    Round sampled_count = 0;
    Micros sampled_at = 0;
    // In rounds a second.
    double pace = 0;
    double usual_pace = 0;
  };

  void observe(const Source& source, const Tempo& tempo, Micros now);
  Round find_front(std::span<const Source> sources, const Tempo& tempo, Micros now);
  Round allowed_by(const Source& source, const Terms& terms) const;

  std::vector<Motion> motions_;  // By key.
  std::vector<WeightedRound> moving_;
  Round floor_ = 0;
  Round front_ = 0;
  Round rear_ = 0;
  Micros next_change_ = never;
};

}  // namespace grove
