#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "clients/client/new_ids.h"
#include "clients/send/report.h"
#include "clients/send/timeline.h"
#include "grove/client.h"
#include "model/campus/campus.h"

namespace grove::send {

using Clock = std::chrono::steady_clock;

// Some sensors of one segment: their feed, the round being gathered, and the rounds that wait for credit.
class Lane {
 public:
  struct Reading {
    Round round = 0;
    SensorId sensor = 0;
    std::uint64_t steps = 0;
  };

  // One that `follows_edits` holds its readings back when an edit stops it, so that another lane can send
  // them.
  Lane(SegmentId segment, bool follows_edits) : segment_(segment), follows_edits_(follows_edits) {}

  SegmentId segment() const { return segment_; }
  const std::vector<SensorId>& sensors() const { return sensors_; }

  // Only before start(). Returns the sensor's place in a row.
  std::uint32_t add_sensor(SensorId sensor);
  void start(NewIds& ids, const Campus& campus, Report& report, Round first_round,
             const std::optional<Span>& history);
  // Right after start().
  void state_replay() {
    is_replay_ = true;
    feed_->set_replay();
  }
  bool started() const { return feed_ != nullptr; }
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

  // The ids under which it sends, by place.
  const std::vector<SensorId>& ids() const { return ids_; }
  // The collector has refused those, as it does after an edit.
  bool is_outdated() const { return feed_ && may_be_for_edit(feed_->stop_reason()); }
  bool holds_back() const { return follows_edits_ && is_outdated(); }
  // New lanes have taken those of its sensors that can go on.
  void note_succeeded() { is_succeeded_ = true; }
  bool is_succeeded() const { return is_succeeded_; }
  // It answers each further row at once, with the reason.
  bool has_stopped() const { return feed_ && feed_->stopped() && !holds_back(); }
  // Returns the readings without a verdict of the places that `go_on`, in order of rounds, and refuses the
  // rest. It holds nothing back from then on.
  std::vector<Reading> release(const std::vector<bool>& go_on, Round open_round);

  bool had_rows() const { return closed_below_ > 0; }
  std::size_t queued_values() const { return queue_.size() - head_; }
  bool drained() const { return queued_values() == 0 && held_back_.empty() && (!feed_ || feed_->settled()); }
  // Whether new lanes could take over its sensors now, at no cost to any reading.
  bool replaceable() const { return drained() && (!feed_ || feed_->attached()); }
  // When it last had a verdict, or nothing to wait for.
  Clock::time_point last_progress() const { return last_progress_; }

 private:
  struct HeldBack {
    Round round = 0;
    std::size_t place = 0;
    std::uint64_t steps = 0;
    Verdict verdict = Verdict::retired;
  };

  // A lease ends as `retired`, and the request for a new one is `not_allowed`.
  static bool may_be_for_edit(std::optional<Verdict> verdict) {
    return verdict == Verdict::retired || verdict == Verdict::not_allowed;
  }
  void come_to(Round round, Round vouched);
  void take_verdict(Round round, std::size_t place, Verdict verdict);
  void print(Round round, std::size_t place, Verdict verdict);
  std::uint64_t sent_steps(Round round, std::size_t place) const;
  void forget_sent_rows();

  SegmentId segment_;
  bool follows_edits_;
  Report* report_ = nullptr;
  std::vector<SensorId> sensors_;
  std::vector<SensorId> ids_;
  std::vector<bool> is_held_;  // By place, or empty if no sensor has a hold.
  std::vector<std::string> labels_;
  std::vector<std::uint64_t> open_row_;
  std::size_t open_readings_ = 0;
  Round closed_below_ = 0;
  Round offered_below_ = 0;
  Round unvouched_ = no_round;        // Where the last gap ended, if nobody has vouched for it.
  std::vector<std::uint64_t> queue_;  // A round, its row, the next round, and so on.
  std::size_t head_ = 0;              // The rows from here on have not been submitted.
  std::size_t needed_ = 0;            // Those from here on may have to be sent again.
  std::vector<HeldBack> held_back_;
  bool heard_verdict_ = false;
  bool leaving_ = false;
  bool is_succeeded_ = false;
  bool is_replay_ = false;
  Clock::time_point last_progress_ = Clock::now();
  std::unique_ptr<Feed> feed_;
};

}  // namespace grove::send
