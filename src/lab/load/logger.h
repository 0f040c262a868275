#pragma once

#include <deque>
#include <utility>

#include "lab/load/readings.h"

namespace grove::load {

// One of a lane's loggers: some of its sensors, whose readings come in flushes.
class Logger {
 public:
  // The `index`-th of lane.loggers.
  Logger(const Lane& lane, const LoadOptions& options, std::size_t index);
  Logger(const Logger&) = delete;
  Logger& operator=(const Logger&) = delete;
  ~Logger() = default;

  // Its sensors' places in the lane.
  std::span<const std::uint32_t> positions() const { return positions_; }
  // From the run's start, like the next.
  Micros next_flush() const { return next_flush_; }
  // Begins to deliver the rounds before `end`, if there are any.
  void flush(Round end, Micros now);
  void start_at(Round round) { undelivered_ = {round, round}; }
  RoundRange undelivered() const { return undelivered_; }

  // Makes the readings of the first `count` undelivered rounds, and calls visit(round, fingerprint) for each.
  // Returns them sensor by sensor. They are valid until the thread's next call.
  template <class Visit>
  std::span<const std::uint64_t> deliver(std::size_t count, Visit visit) {
    thread_local std::vector<std::uint64_t> by_sensor;
    by_sensor.resize(count * sensors_.size());
    for (std::size_t offset = 0; offset < count; ++offset, ++undelivered_.first) {
      visit(undelivered_.first, readings_.make(undelivered_.first));
      std::size_t place = offset;
      for (const std::uint64_t value : readings_.values())
        by_sensor[std::exchange(place, place + count)] = value;
    }
    return by_sensor;
  }

  // When a delivered round came.
  Micros arrival_of(Round round) const;
  void forget_before(Round round);

 private:
  struct Flush {
    Round end = 0;
    Micros at = 0;
  };

  std::vector<std::uint32_t> positions_;
  std::vector<LoadSensor> sensors_;
  Readings readings_;
  Micros period_;
  Micros next_flush_;
  RoundRange undelivered_;
  std::deque<Flush> flushes_;
};

}  // namespace grove::load
