#pragma once

#include "protocol/wire/messages.h"

namespace grove {

// How far past the floor sources may send. While there is room it only has to be large enough. In overload it
// is also the wait, so it is steered to leave a short queue on the fullest link.
class CreditWindow {
 public:
  struct Measures {
    bool is_loaded = false;
    double rounds_per_s = 0;
    Micros queue = 0;  // The worst.
    Micros lag = 0;
  };

  // Once a standing_time.
  void adjust(const Measures& measures, const Tempo& tempo);
  std::uint32_t rounds(const Tempo& tempo, std::uint32_t most_rounds) const;
  bool can_grow() const { return can_grow_; }

 private:
  bool is_loaded_ = false;
  bool can_grow_ = false;
  Micros calm_time_ = 0;  // Since there was a queue.
  double rounds_ = 0;
};

}  // namespace grove
