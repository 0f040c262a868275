#pragma once

#include <optional>

#include "base/fifo.h"
#include "protocol/source/source_config.h"
#include "protocol/wire/late_readings.h"

namespace grove {

// A binding source's late readings and seals, until the log holds them.
//
// The log seals each round as it comes unless it has been told that the seal trails. So a round that may
// still get a reading is sent only once the log is known to trail, with no older word to the contrary on its
// way. A seal never overtakes the readings that were given before it.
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

  void add(const LateReading& reading);
  void seal(Round round);

  // From a Welcome or an answer. Either way, nothing is on its way any more.
  void on_state(const BindingState& state, Micros now);
  // Whether the log lacks what it was known to hold.
  bool is_ahead_of(const BindingState& state) const {
    return state.supplements < std::max(first_, committed_.supplements) || state.seal < committed_.seal;
  }
  // These forget the readings that the log holds, or all of them, and return their numbers.
  Numbers take_saved();
  Numbers take_rest();

  // What to send now, if anything. The source has passed the rounds before `next_round`.
  std::optional<LateReadings> next_message(Round next_round, Micros now);
  Micros next_due() const { return awaits_answer_ ? never : next_due_; }

  // Rounds before this may be sent.
  Round send_limit() const;
  Round sealed_below() const { return std::max(sealed_below_, committed_.seal.below); }
  bool empty() const { return readings_.empty(); }
  bool awaits_answer() const { return awaits_answer_; }
  const BindingState& committed() const { return committed_; }
  Micros heard_at() const { return heard_at_; }
  Micros collector_time(Micros now) const { return committed_.unix_time + (now - heard_at_); }

 private:
  struct PendingSeal {
    std::uint64_t after = 0;  // The number of the first reading that was given later.
    Round below = 0;
  };

  std::uint64_t end() const { return first_ + readings_.size(); }
  Round seal_after(std::uint64_t number) const;

  Micros lateness_;
  Fifo<LateReading> readings_;
  std::uint64_t first_;
  Fifo<PendingSeal> pending_seals_;
  Round sealed_below_ = 0;
  Round settled_seal_ = 0;  // The log holds every reading before it.
  Round last_plain_seal_;   // The highest that may have told the log to stop trailing.

  BindingState committed_;
  Micros heard_at_ = 0;
  Micros sent_at_ = 0;
  Micros next_due_ = 0;
  Micros trail_until_ = 0;
  bool awaits_answer_ = false;
  std::size_t batch_size_ = 256;
};

}  // namespace grove
