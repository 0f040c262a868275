#pragma once

#include <optional>
#include <string>

#include "clients/send/bunching.h"
#include "clients/send/survey.h"

namespace grove::send {

// An input that begins just before the deployment did and goes on is live, and not history.
inline constexpr Micros min_age_of_history = 3600 * second;

struct TimelineOptions {
  std::optional<Micros> origin;    // The time of round 0.
  std::optional<Micros> interval;  // The time from one round to the next.
  std::optional<Micros> leeway;    // In place of what the times suggest.
  bool replay = false;             // History may start at round 0, and rounds may lie far ahead.
};

struct Span {
  Micros first = 0;
  Micros last = 0;
};

// Turns moments into rounds. Rounds before the origin are negative.
struct Timeline {
  Moment origin = 0;
  Moment interval = 1;
  bool replays_history = false;    // Whether its origin is the input's first time.
  Micros leeway = 0;               // A time up to this much before a round's start belongs to that round.
  bool skips_unset_clock = false;  // Whether some times are before the origin since their clock was not set.
  bool leeway_is_in_doubt = false;
  std::optional<Bunching> bunching;  // While later times may change the leeway.
  Micros latest = 0;                 // Of the times that it has.

  // A stream's leeway goes by all its times so far, and at its end is that of a file.
  void follow(Micros time);
  void finish();
  // Whether its round depends on times that are still to come.
  bool is_early(Micros time) const;
  std::int64_t round_of(Moment moment) const {
    if (interval == 1) return moment - origin;
    const Moment since = moment + leeway - origin;
    return since / interval - (since % interval < 0 ? 1 : 0);
  }
};

// Whether all the times are from before round 0. `whole` says that the survey covers all of the input.
bool is_history(const Survey& survey, bool whole, const Timeline& clock);

// Times follow the deployment's `clock`, unless the options say otherwise: see docs/csv.md.
Timeline choose_timeline(const Survey& survey, bool whole, const Timeline& clock,
                         const TimelineOptions& options);

// The earliest time, but for those of a clock that was not set. 0 if there is none.
Micros first_set_time(const Survey& survey);

// The times of a whole file, if it has just a few dated rows to try a format with.
std::optional<Span> span_of_sample(const Survey& survey);

}  // namespace grove::send
