#pragma once

#include <algorithm>
#include <optional>

#include "base/backoff.h"

namespace grove::gateway {

// Says whether a lease's late readings should spare the links, at the cost of waiting longer. They do so
// while a verdict is slow, and for a while after verdicts have stayed slow. Each relapse doubles that while,
// so a campus that cannot afford fresh waves seldom tries them.
//
// It times one row after another: the newest that is due when the last has its verdict. An outage or an
// election makes one of those slow, and its backlog perhaps the next. Only full links go on to the third.
//
// Where the plan has room for every wave, only such a spell counts, and a verdict may take longer: it is then
// slow for distance or a fault, which thrift would only make worse.
//
// Busy processors slow verdicts too, and thrift does little for them. They show in long frames, so a verdict
// may take as much longer as those explain.
class Thrift {
 public:
  static constexpr Micros longest_answer = second;
  // An allowance is about a second's rounds at the plan's rate, and waves take up to ten times the room.
  static constexpr Round roomy_allowance_seconds = 32;
  static constexpr Micros longest_roomy_answer = 4 * second;
  // A verdict waits for a frame at the source, and then for siblings and a processor at each hop.
  static constexpr Micros lingers_per_answer = 8;
  static constexpr Micros most_time_for_processors = 4 * second;
  static constexpr int excused_answers = 2;
  static constexpr Micros shortest_spell = 20 * second;
  static constexpr Micros longest_spell = 640 * second;

  void set_allowance(Round rounds, Round rounds_per_second) {
    is_roomy_ = rounds >= roomy_allowance_seconds * rounds_per_second;
  }
  void set_linger(Micros linger) {
    time_for_processors_ = std::min(lingers_per_answer * linger, most_time_for_processors);
  }
  void note(Round due_below, Round answered_below, Micros now) {
    if (awaited_ && answered_below >= awaited_->end) {
      slow_answers_ = is_slow(now) ? std::min(slow_answers_ + 1, excused_answers) : 0;
      awaited_.reset();
    }
    if (answered_below >= due_below) slow_answers_ = 0;
    if (!awaited_ && answered_below < due_below) awaited_ = {due_below, now};
    if (!is_slow(now) || (slow_answers_ < excused_answers && now >= until_)) return;
    if (now >= until_) spells_.on_failure(now);
    until_ = now + spells_.wait();
  }
  bool is_on(Micros now) const { return now < until_ || (!is_roomy_ && is_slow(now)); }

 private:
  struct Awaited {
    Round end = 0;
    Micros since = 0;
  };

  bool is_slow(Micros now) const {
    return awaited_ &&
           now - awaited_->since > (is_roomy_ ? longest_roomy_answer : longest_answer) + time_for_processors_;
  }

  bool is_roomy_ = false;
  Micros time_for_processors_ = 0;
  std::optional<Awaited> awaited_;
  int slow_answers_ = 0;  // In a row, with rows waiting all the time.
  Backoff spells_{shortest_spell, longest_spell, 3 * shortest_spell};
  Micros until_ = 0;
};

}  // namespace grove::gateway
