#pragma once

#include <span>
#include <unordered_map>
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
    std::uint32_t key = 0;  // The same for as long as its lease lasts.
    std::uint32_t sensors = 0;
    const RoundSet* rounds = nullptr;  // Those that the log holds.
    // Their number and their end. Few sources have holes, and the set of any other need not be looked at.
    Round count = rounds->size();
    Round end = rounds->end();

    Round first_missing(Round from = 0) const {
      return count == end ? std::max(end, from) : rounds->first_missing(from);
    }
  };
  struct Terms {
    Tempo tempo;
    Round window = 0;
    bool is_loaded = false;
    bool has_queue = false;   // Some link or segment has.
    double rounds_per_s = 0;  // The most that the campus has lately made.
  };

  // It is quickest if most sources have the same place in the list as at the last call.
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
    std::uint32_t key = 0;
    Round position = no_round;  // Past its newest round. Holes before that are filled on the side.
    Round count = 0;            // Of its rounds in the log.
    Micros moved_at = 0;
    Round sampled_count = 0;
    Micros sampled_at = 0;
    // In rounds a second.
    double pace = 0;
    double usual_pace = 0;
  };

  void match_motions(std::span<const Source> sources);
  static void observe(const Source& source, Motion& motion, const Tempo& tempo, Micros now);
  Round find_front(std::span<const Source> sources, const Tempo& tempo, Micros now);
  Round allowed_by(const Source& source, const Motion& motion, const Terms& terms) const;

  std::vector<Motion> motions_;  // In the order of the last call's sources.
  // By key, for the sources that the last call lacked. A lease that resumes goes on with its own.
  std::unordered_map<std::uint32_t, Motion> set_aside_;
  std::vector<WeightedRound> moving_;
  Round floor_ = 0;
  Round front_ = 0;
  Round rear_ = 0;
  Micros next_change_ = never;
};

}  // namespace grove
