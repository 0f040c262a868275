#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.h"

namespace grove::old {

// Turns the reports of one sensor with `hold_s` into a reading for each round: the newest good value up to
// the round's end, unless that was `hold` old when the round began or has been ended since.
class HeldValue {
 public:
  // A time, in terms of rounds.
  struct Moment {
    Round round = 0;
    Micros offset = 0;  // From the round's start.

    auto operator<=>(const Moment&) const = default;
    GROVE_FIELDS(round, offset)
  };

  struct Report {
    Moment at;
    std::uint64_t steps = 0;
    Round next = 0;  // It stands for the rounds from here to `end`, unless a later report comes first.
    Round end = 0;
    bool is_answered = false;  // It has counted once, or is known never to.

    GROVE_FIELDS(at, steps, next, end, is_answered)
  };

  enum class Outcome : std::uint8_t {
    held,
    replaces,  // It is held in the place of an unanswered report of its round.
    repeats,   // Its round has this report, or a newer one.
    outdated,  // A report of a later round is in use already.
  };

  // Of two reports at one moment, the second is the newer.
  Outcome add(Report report);
  // Reports up to this moment count no further than the round before it, or than their own round.
  void end(Moment at);

  // Gives the readings of these rounds and forgets earlier ones. offer(round, steps, is_repeat) returns
  // whether the reading counts. lost(report) is told of a report that never did.
  template <class Offer, class Lost>
  void take(RoundRange rounds, Offer offer, Lost lost) {
    std::size_t spent = 0;
    for (; spent < reports_.size() && reports_[spent].at.round < rounds.end; ++spent) {
      Report& report = reports_[spent];
      if (spent + 1 < reports_.size()) report.end = std::min(report.end, reports_[spent + 1].at.round);
      for (report.next = std::max(report.next, rounds.first); report.next < std::min(report.end, rounds.end);
           ++report.next)
        report.is_answered |= offer(report.next, report.steps, report.is_answered);
      if (report.next >= report.end && !std::exchange(report.is_answered, true)) lost(report);
    }
    // The last stays, to tell which reports are older.
    if (spent > 1)
      reports_.erase(reports_.begin(), reports_.begin() + static_cast<std::ptrdiff_t>(spent - 1));
  }

  const std::vector<Report>& reports() const { return reports_; }

 private:
  std::vector<Report> reports_;  // In order, and one for a round.
  Moment ended_at_{0, 0};

 public:
  GROVE_FIELDS(reports_, ended_at_)
};

}  // namespace grove::old
