#pragma once

#include <cstddef>
#include <optional>

#include "base/units.h"

namespace grove::send {

// How far a logger's times may stray from its step: seconds, or for daily rows a change of the clocks.
Micros jitter_of(Micros step);
Micros phase_of(Micros time, Micros origin, Micros step);

// Times that bunch around the starts of rounds are a logger's, some of them early. Other times get no leeway.
class Bunching {
 public:
  // No logger knows when a deployment began, so on its clock it takes times on both sides of a start.
  Bunching(Micros origin, Micros interval, bool on_deployment_clock)
      : origin_(origin), interval_(interval), on_deployment_clock_(on_deployment_clock) {}

  // Each distinct time once.
  void add(Micros time);
  // How early a time may be for a round, if no more times follow.
  Micros leeway() const;
  // The same if more may follow. Nothing while there are too few to tell.
  std::optional<Micros> leeway_so_far() const;
  // With or without proof.
  bool looks_punctual() const;

 private:
  double log_chance_if_scattered() const;

  Micros origin_ = 0;
  Micros interval_ = 1;
  bool on_deployment_clock_ = false;
  std::size_t all_ = 0;
  Micros farthest_ = 0;  // From a start.
  Micros second_farthest_ = 0;
  // In the stretches of one jitter just after a start, just before it, and before that.
  std::size_t prompt_ = 0;
  std::size_t early_ = 0;
  std::size_t earlier_ = 0;
};

}  // namespace grove::send
