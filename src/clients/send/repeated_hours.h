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
  explicit RepeatedHours(std::size_t sensors) : sensors_(sensors) {}

  // Takes every row, in order.
  Micros resolve(std::size_t sensor, const TimeParser::Time& time);
  // Starts the rows again, knowing which way they run.
  void rewind();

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

    bool descending() const {
      return forwards == backwards ? balance_within_hours < 0 : backwards > forwards;
    }
    bool shuffled() const { return std::min(forwards, backwards) * 4 > forwards + backwards; }
  };

  // Through one repeated hour, with times negated if the rows run backwards.
  struct Progress {
    std::optional<Micros> furthest;
    bool wrapped = false;

    // Whether the rows have reached the hour's second showing.
    bool advance(Micros time, Micros tolerance);
  };

  struct SensorRows {
    std::optional<TimeParser::Time> last;
    Progress progress;
    Micros last_resolved = 0;
    bool has_wrapped = false;  // In the present hour.
    bool has_other_times = false;
    // Its first rows are in an hour that they show once, and lead on to others. Kept by rewind().
    bool starts_in_second_showing = false;
  };

  bool shows_hour_once(const SensorRows& rows) const;

  void count_step(const TimeParser::Time& from, const TimeParser::Time& to);

  std::vector<SensorRows> sensors_;
  Progress of_all_;
  std::optional<Micros> last_wrapped_;  // The latest row of any sensor in a second showing.
  std::optional<Micros> lone_showing_;
  std::size_t last_sensor_ = 0;
  bool interleaved_ = false;
  bool met_ = false;
  bool has_other_times_ = false;
  Steps steps_;
  std::optional<Steps> whole_;
};

}  // namespace grove::send
