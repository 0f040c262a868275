#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/units.h"
#include "grove/verdict.h"

namespace grove::send {

// Makes one verdict for a held value from those of its rounds: `saved` if any of them counts.
class HeldVerdicts {
 public:
  struct Answer {
    Round round = 0;
    Verdict verdict = Verdict::saved;
  };

  // The sensor has a new value in this round, which is later than all its others.
  void expect_value(Round round, SensorId sensor);
  // Whether its newest value has been answered, and not as saved. It must then go into no further round.
  bool is_refused(SensorId sensor);
  // Its newest value is in a further round.
  void expect_repeat(SensorId sensor);
  // Takes the verdict of an expected round. Gives the value's, if this settles it.
  std::optional<Answer> take(Round round, SensorId sensor, Verdict verdict);

  std::uint64_t repeats() const { return repeats_; }
  std::uint64_t saved_repeats() const { return saved_repeats_; }

 private:
  struct Value {
    std::uint64_t unanswered = 1;
    std::optional<Verdict> verdict;  // So far.
    bool is_newest = true;
  };
  using Values = std::map<std::pair<SensorId, Round>, Value>;

  // The sensor's value that stands for the round, or the end.
  Values::iterator find(Round round, SensorId sensor);
  Value& newest_of(SensorId sensor);
  void forget_if_done(Values::iterator value);

  Values values_;  // By sensor and first round: each sensor's newest, and those with unanswered rounds.
  std::uint64_t repeats_ = 0;
  std::uint64_t saved_repeats_ = 0;
};

}  // namespace grove::send
