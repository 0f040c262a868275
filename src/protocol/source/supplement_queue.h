#pragma once

#include <deque>
#include <optional>

#include "base/fifo.h"
#include "protocol/source/source_config.h"
#include "protocol/wire/late_readings.h"

namespace grove {

// One numbered part of a supplement.
struct Addition {
  enum class Kind : std::uint8_t {
    reading,  // Of one round.
    repeat,
    receipt,      // It adds nothing. Its answer is the verdict of a value that an earlier repeat has brought.
    replacement,  // A converted spool's reading. It goes as an amendment, so the collector finds its series.
    last = replacement
  };

  RoundRange rounds;
  std::uint64_t steps = 0;
  std::uint32_t position = 0;  // In the lease.
  Kind kind = Kind::reading;

  static Addition reading(Round round, std::uint32_t position, std::uint64_t steps) {
    return {{round, round + 1}, steps, position};
  }
  bool has_verdict() const { return kind != Kind::repeat; }
  bool is_reading() const { return kind == Kind::reading; }
};

// A binding source's additions and seals, until the log holds them.
//
// The log seals each round as it comes unless it has been told that the seal trails. So a round that may
// still get a reading is sent only once the log is known to trail, with no older word to the contrary on its
// way. A seal never passes the round of an addition that the log lacks.
//
// A message on its own wakes every relay on its way twice. So one that is nearly due goes when rows do.
class SupplementQueue {
 public:
  struct Numbers {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };

  explicit SupplementQueue(const Binding& binding)
      : lateness_(binding.lateness),
        first_(binding.first_supplement),
        last_plain_seal_(binding.sealed_below) {}

  void add(const Addition& addition);
  // Both only rise. Repeats are settled by seals alone, so with any the seal always trails.
  void seal(Round round, Round repeated_below = 0);
  // This seal holds only once the log has those rows, so it goes only as a message's ride.
  void seal_with_rows(Ride ride) { ride_ = ride; }
  void keep_trailing() { trail_until_ = never; }

  // From a Welcome or an answer. Either way, nothing is on its way any more.
  void on_state(const BindingState& state, bool is_answer, Micros now);
  // These forget the additions that the log holds, or all of them, and return their numbers.
  Numbers take_saved();
  Numbers take_rest();

  // What to send now, if anything. The source has passed the rounds before `next_round`. If it has just sent
  // rows that a message may ride with, they end at `ridden_end`.
  std::optional<LateReadings> next_message(Round next_round, std::span<const SourceSensor> sensors,
                                           Micros now, std::optional<Round> ridden_end = std::nullopt);
  Micros next_due() const { return awaits_answer_ ? never : next_due_; }
  // Rounds before this may be sent.
  Round send_limit() const;

  Round sealed_below() const { return std::max(given_.sealed, committed_.seal.below); }
  bool empty() const { return additions_.empty() && repeated_below_ == given_.repeated; }
  bool awaits_answer() const { return awaits_answer_; }
  const BindingState& committed() const { return committed_; }
  Micros heard_at() const { return heard_at_; }
  Micros collector_time(Micros now) const { return committed_.unix_time + (now - heard_at_); }

 private:
  struct Limits {
    Round sealed = 0;
    Round repeated = 0;

    bool operator==(const Limits&) const = default;
  };
  struct PendingLimits {
    std::uint64_t after = 0;  // The number of the first addition that was given later.
    Limits limits;
  };

  std::uint64_t end() const { return first_ + additions_.size(); }
  Limits limits_after(std::uint64_t number) const;
  std::optional<Ride> ride_with(std::optional<Round> ridden_end, const Seal& seal) const;
  LateReadings message_of(std::size_t count, Round repeated_below,
                          std::span<const SourceSensor> sensors) const;

  Micros lateness_;
  Fifo<Addition> additions_;
  std::uint64_t first_;
  Fifo<PendingLimits> pending_;
  // The number and first round of each addition that starts before all later ones.
  std::deque<std::pair<std::uint64_t, Round>> earliest_;
  Limits given_;
  Limits settled_;         // The log holds every addition before these.
  Round last_plain_seal_;  // The highest that may have told the log to stop trailing.
  Ride ride_;
  BindingState committed_;
  Round repeated_below_ = 0;  // As the log has it, at least.
  PendingLimits sent_;
  Micros heard_at_ = 0;
  Micros sent_at_ = 0;
  Micros next_due_ = 0;
  Micros next_ride_ = 0;     // For a seal.
  bool has_ridden_ = false;  // The last message.
  Micros trail_until_ = 0;
  bool awaits_answer_ = false;
  std::size_t batch_size_ = 256;
};

}  // namespace grove
