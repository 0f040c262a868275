#pragma once

#include <optional>

#include "base/backoff.h"

namespace grove::gateway {

// Says whether a lease's late readings should spare the links, at the cost of waiting longer. They do so for
// a while after a row that was due has gone a second without its verdict. Each relapse doubles that while, so
// a campus that cannot afford fresh waves seldom tries them.
class Thrift {
 public:
  static constexpr Micros longest_answer = second;
  static constexpr Micros shortest_spell = 20 * second;
  static constexpr Micros longest_spell = 640 * second;

  void note(Round due_below, Round answered_below, Micros now) {
    if (awaited_ && answered_below >= awaited_->end) awaited_.reset();
    if (!awaited_ && answered_below < due_below) awaited_ = {due_below, now};
    if (!awaited_ || now - awaited_->since <= longest_answer) return;
    if (now >= until_) spells_.on_failure(now);
    until_ = now + spells_.wait();
  }
  bool is_on(Micros now) const { return now < until_; }

 private:
  struct Awaited {
    Round end = 0;
    Micros since = 0;
  };

  std::optional<Awaited> awaited_;
  Backoff spells_{shortest_spell, longest_spell, 3 * shortest_spell};
  Micros until_ = 0;
};

}  // namespace grove::gateway
