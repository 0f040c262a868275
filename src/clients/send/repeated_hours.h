#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "io/tabular/time_parser.h"

namespace grove::send {

// Tells from the order of rows which of the two times is meant, in the hour that clocks show twice.
// Rows may run forwards or backwards, and come sensor by sensor or time by time.
class RepeatedHours {
 public:
  // Rows of different sensors may be this far out of order without the clocks having gone back.
  static constexpr Micros max_disorder = 600 * second;
  // These follow a time in a message.
  static constexpr std::string_view unclear_cause =
      "came twice, as the clocks went back, and with a row doubled or missing there the order does not tell "
      "which is meant; give each time its offset";
  static constexpr std::string_view shuffled_cause =
      "came twice, as the clocks went back, and the rows are in no order that tells which is meant; sort "
      "them "
      "as they were logged, or give each time its offset";

  // The last sensor stands for rows of many sensors, or of unknown ones.
  explicit RepeatedHours(std::size_t sensors) : sensors_(sensors) {}

  // Takes every row, in order. Gives nothing if the order does not tell.
  std::optional<Micros> resolve(std::size_t sensor, const TimeParser::Time& time);
  // Before resolve(), for rows that run forwards: whether those so far have come to this time once already.
  bool has_passed_first_showing(std::size_t sensor, const TimeParser::Time& time) const;
  // Starts the rows again, knowing which way they run and how each sensor passes each hour.
  void rewind();
  // The same knowledge, from a copy of this one that has gone on through the next rows.
  void foresee(const RepeatedHours& ahead);
  // After the rows of a pass: whether they passed an hour in another way than was expected of them.
  bool has_second_thoughts() const;

  bool met() const { return met_; }
  bool has_other_times() const { return has_other_times_; }
  // Known after a rewind().
  bool rows_are_shuffled() const { return whole_ && whole_->shuffled(); }

 private:
  // From each row of a sensor to its next.
  struct Steps {
    std::int64_t forwards = 0;
    std::int64_t backwards = 0;
    std::int64_t balance_within_hours = 0;
    // From any row to the next, in whichever showings.
    Micros longest_back = 0;
    Micros longest_forth = 0;

    bool descending() const {
      return forwards == backwards ? balance_within_hours < 0 : backwards > forwards;
    }
    bool shuffled() const { return std::min(forwards, backwards) * 4 > forwards + backwards; }
  };

  // What tells the showings of an hour apart, in one sensor's rows.
  enum class Sign : std::uint8_t {
    step_back,  // So a time that comes twice running is a copy.
    others,     // Only the rows of other sensors have passed the first showing.
    pairs,      // Each time comes twice running, as in hourly rows, or rows that were sorted as text.
    lone,       // They show the hour once, before the rows of other sensors step back.
    unclear,    // A copy or a missing row would explain them, with different times.
  };

  // One sensor's rows in the present hour.
  struct Passage {
    std::size_t rows = 0;
    std::size_t times = 0;     // Not counting those that come again at once.
    std::size_t last_run = 0;  // Rows of the last time.
    std::size_t longest_run = 0;
    std::size_t steps_back = 0;
    bool follows_others = false;
  };

  struct SensorRows {
    std::optional<TimeParser::Time> last;
    Micros last_step = 0;  // Between different times, in either direction.
    Passage passage;
    std::vector<Sign> signs;     // Of the hours that are behind.
    std::vector<Sign> expected;  // Of all hours, from the pass before.
    Micros last_resolved = 0;
  };

  void leave_hour(SensorRows& rows);
  Sign sign_of(const SensorRows& rows) const;
  std::vector<Sign> all_signs_of(const SensorRows& rows) const;
  static std::optional<Sign> foreseen_sign(const SensorRows& rows);
  Sign expected_sign(const SensorRows& rows) const;
  bool others_stepped_back(const SensorRows& rows) const;

  void count_step(const TimeParser::Time& from, const TimeParser::Time& to);
  void measure_disorder(const TimeParser::Time& time);
  bool descending() const;
  Micros disorder() const;
  bool rows_are_batched() const;
  Micros behind_others(Micros time) const;
  void reach(Micros time, bool is_past_first_showing);
  bool others_have_passed(Micros first_showing) const;

  std::vector<SensorRows> sensors_;
  std::optional<TimeParser::Time> last_row_;
  std::optional<Micros> furthest_;  // Of all rows, in the direction in which they run.
  bool furthest_is_past_first_showing_ = false;
  std::optional<Micros> last_wrapped_;  // The latest row of any sensor after a step back.
  std::size_t last_sensor_ = 0;
  bool interleaved_ = false;
  bool met_ = false;
  bool has_other_times_ = false;
  Steps steps_;
  std::optional<Steps> whole_;
};

}  // namespace grove::send
