#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "io/tabular/time_parser.h"

namespace grove::send {

// Tells from the order of rows which of the two times is meant, in the hour that clocks show twice.
// Rows may run forwards or backwards, and come sensor by sensor or time by time.
class RepeatedHours {
 public:
  // The last sensor stands for rows of many sensors, or of unknown ones.
  explicit RepeatedHours(std::size_t sensors) : sensors_(sensors) {}

  // Takes every row, in order. Gives nothing if the order does not tell.
  std::optional<Micros> resolve(std::size_t sensor, const TimeParser::Time& time);
  // For each row in a repeated hour, before resolve(): whether the sensor's last had this time and these
  // values.
  bool is_as_before(std::size_t sensor, const TimeParser::Time& time, std::size_t hash_of_values);
  // Starts the rows again, knowing which way they run and how each sensor passes each hour.
  void rewind();
  // After the rows of a pass: whether they passed an hour in another way than was expected of them.
  bool has_second_thoughts() const;

  bool met() const { return met_; }
  bool has_other_times() const { return has_other_times_; }
  // What a row was taken for, whose sensor's rows have shown their hour only once.
  std::optional<Micros> lone_showing(bool rows_have_ended) const;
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
    lone,       // They show the hour once.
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
    std::size_t hash_of_last_values = 0;
    Passage passage;
    std::vector<Sign> signs;     // Of the hours that are behind.
    std::vector<Sign> expected;  // Of all hours, from the pass before.
    Micros last_resolved = 0;
    bool has_other_times = false;
    // Its first rows are in an hour that they show once, and lead on to others. Kept by rewind().
    bool starts_in_second_showing = false;
  };

  void leave_hour(SensorRows& rows);
  Sign sign_of(const SensorRows& rows) const;
  std::vector<Sign> all_signs_of(const SensorRows& rows) const;
  static std::optional<Sign> foreseen_sign(const SensorRows& rows);
  Sign expected_sign(const SensorRows& rows) const;
  bool shows_hour_once(const SensorRows& rows) const;
  bool others_did(std::optional<Micros> when, const SensorRows& rows) const;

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
  std::optional<Micros> last_paired_;   // The latest time that a known sensor gave twice running.
  std::optional<Micros> lone_showing_;
  std::size_t last_sensor_ = 0;
  bool interleaved_ = false;
  bool met_ = false;
  bool has_other_times_ = false;
  Steps steps_;
  std::optional<Steps> whole_;
};

}  // namespace grove::send
