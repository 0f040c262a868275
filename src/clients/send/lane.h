#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "clients/send/report.h"
#include "clients/send/timeline.h"
#include "grove/client.h"
#include "model/campus/campus.h"

namespace grove::send {

using Clock = std::chrono::steady_clock;

// Some sensors of one segment: their feed, the round being gathered, and the rounds that wait for credit.
class Lane {
 public:
  explicit Lane(SegmentId segment) : segment_(segment) {}

  SegmentId segment() const { return segment_; }
  const std::vector<SensorId>& sensors() const { return sensors_; }

  // Only before start(). Returns the sensor's place in a row.
  std::uint32_t add_sensor(SensorId sensor);
  void start(Client& client, const Campus& campus, Report& report, Round first_round,
             const std::optional<Span>& history);
  // Right after start().
  void state_replay() {
    is_replay_ = true;
    feed_->set_replay();
  }
  bool started() const { return feed_.has_value(); }
  const Feed& feed() const { return *feed_; }

  // False if the sensor already has a reading in this round.
  bool set(Round round, std::uint32_t place, std::uint64_t steps) {
    if (open_row_[place] != Feed::skip || round < closed_below_) return false;
    open_row_[place] = steps;
    ++open_readings_;
    return true;
  }
  // Takes back a reading that has not gone out. False if it has none there.
  bool withdraw(Round round, Round open_round, std::uint32_t place);
  std::span<const std::uint64_t> open_row() const { return open_row_; }
  std::size_t open_readings() const { return open_readings_; }
  // Queues the open row, if it has a reading. Its other sensors skip the round.
  void close_row(Round round);

  // Submits what credit allows. With nothing left, it skips to `open_round`. Gaps that end after `vouched`
  // may be mistakes.
  void pump(Round open_round, Round vouched, Clock::time_point now);
  void say_goodbye();

  bool had_rows() const { return closed_below_ > 0; }
  std::size_t queued_values() const { return queue_.size() - head_; }
  bool drained() const { return queued_values() == 0 && (!feed_ || feed_->settled()); }
  // Whether new lanes could take over its sensors now, at no cost to any reading.
  bool replaceable() const { return drained() && (!feed_ || feed_->attached()); }
  // When it last had a verdict, or nothing to wait for.
  Clock::time_point last_progress() const { return last_progress_; }

 private:
  void come_to(Round round, Round vouched);

  SegmentId segment_;
  std::vector<SensorId> sensors_;
  std::vector<std::string> labels_;
  std::vector<std::uint64_t> open_row_;
  std::size_t open_readings_ = 0;
  Round closed_below_ = 0;
  Round offered_below_ = 0;
  Round unvouched_ = no_round;        // Where the last gap ended, if nobody has vouched for it.
  std::vector<std::uint64_t> queue_;  // From head_ on: a round, its row, the next round, and so on.
  std::size_t head_ = 0;
  bool heard_verdict_ = false;
  bool leaving_ = false;
  bool is_replay_ = false;
  Clock::time_point last_progress_ = Clock::now();
  std::optional<Feed> feed_;
};

}  // namespace grove::send
