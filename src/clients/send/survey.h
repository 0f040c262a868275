#pragma once

#include <optional>
#include <vector>

#include "clients/send/entry_parser.h"

namespace grove::send {

// What must be known of the readings before the first is sent.
class Survey {
 public:
  // Of one sensor's rows that have a time or a round.
  class Extent {
   public:
    void add(Moment moment);
    // The mean gap between them, if they are enough to show a habit. It leaves out the two longest gaps,
    // which an outage or a wrong time may have made.
    std::optional<double> usual_gap() const;

   private:
    Moment first_ = never;
    Moment last_ = 0;
    std::optional<Moment> previous_;
    std::size_t gaps_ = 0;
    Moment longest_ = 0;
    Moment second_longest_ = 0;
    double sum_of_others_ = 0;
  };

  // Times after `future` are a wrong clock's, and say nothing about the rest.
  Survey(const Campus& campus, Moment future)
      : latest_of_(campus.sensors.size()), extents_(campus.sensors.size()), future_(future) {}

  void add(const Batch& batch);

  std::vector<SensorId> sensors;
  std::size_t entries = 0;
  bool sorted = true;
  bool timed = false;
  std::optional<Moment> earliest;
  std::optional<Moment> latest;
  Moment interval = 0;  // The longest that divides every gap between moments.

  // The distinct times in increasing order, or millions of them if there are more.
  std::vector<Micros> times() const;
  Moment latest_of(SensorId sensor) const { return latest_of_[sensor].value_or(0); }
  const Extent& extent_of(SensorId sensor) const { return extents_[sensor]; }
  bool has_all_times() const { return has_all_times_; }

 private:
  void keep_time(Micros time);

  std::vector<Micros> times_;
  bool has_all_times_ = true;
  std::vector<std::optional<Moment>> latest_of_;  // By sensor.
  std::vector<Extent> extents_;                   // Likewise.
  Moment future_;
  std::optional<Moment> previous_;
};

// Reads the whole file, which finds every mistake that would stop it, and rewinds it.
Survey survey_file(const Campus& campus, EntryParser& parser, Moment future);

}  // namespace grove::send
