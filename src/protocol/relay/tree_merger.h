#pragma once

#include <optional>
#include <vector>

#include "base/fifo.h"
#include "protocol/relay/pending_rounds.h"
#include "protocol/wire/messages.h"

namespace grove {

// A child link or an attached source.
using InputId = std::uint64_t;

// Handed back to an input once all of one of its partials is committed.
struct Receipt {
  InputId input = 0;
  std::uint64_t value = 0;
};

// One tree at one relay: decides how long to hold rounds for siblings, and remembers whom to thank.
// Each input has a mark, below which it has sent all that it means to. Rounds below every mark are ready.
class TreeMerger {
 public:
  TreeMerger(const TreeRole& role, const Tempo& tempo);

  // Also adds the input.
  void set_mark(InputId input, Round mark, Round floor);
  void remove_input(InputId input);
  bool has_input(InputId input) const;
  // Requires a known input.
  void add(const Partial& partial, Receipt receipt, Micros now);

  // Works out what is ready, giving up on inputs that are overdue. Returns the next deadline.
  Micros decide(Round floor, bool short_of_memory, Micros now);
  // If just one round is held, an input that it waits for: the one that came last before, if it can be.
  // Call it straight after decide.
  std::optional<InputId> likely_last_input();
  // The oldest round that can go now, or no_round.
  Round ready_round() const { return pending_.first_round() < awaited_ ? pending_.first_round() : no_round; }
  // As PendingRounds::take. Requires a ready round.
  bool take(std::size_t max_bytes, Partial& partial);
  // This relay's own mark, for its parent.
  Round mark() const { return std::min(awaited_, std::max(taken_end_, pending_.first_round())); }

  // The parent says that this many partials are committed. Calls thank(Receipt) for each that is now due.
  template <class Thank>
  void on_ack(std::uint64_t partials, Thank thank) {
    require_format(partials >= acked_ && partials <= taken_, "an ack for a partial that was not sent");
    acked_ = partials;
    for (; !unacked_.empty() && unacked_.front().partial <= partials; unacked_.pop())
      thank(unacked_.front().receipt);
  }
  bool awaits_ack() const { return acked_ < taken_; }

  Round backlog(Round floor) const { return pending_.end_round() - std::min(pending_.end_round(), floor); }
  std::size_t size_bytes() const { return pending_.size_bytes(); }

 private:
  struct Held {
    Round end = 0;
    std::uint64_t receipt = 0;
  };
  struct Input {
    InputId id = 0;
    Round mark = 0;
    bool excused = false;  // It was overdue, so nobody waits for it until it catches up.
    Fifo<Held> held;
  };
  struct Arrival {
    Round end = 0;
    Micros time = 0;
  };
  struct Unacked {
    std::uint64_t partial = 0;
    Receipt receipt;
  };

  std::vector<Input>::iterator place_of(InputId input);
  Micros hold_time(Round floor) const;
  void find_awaited(Round floor);

  Tempo tempo_;
  Micros light_hold_;
  std::uint32_t height_;
  PendingRounds pending_;
  std::vector<Input> inputs_;  // In order of id.
  Fifo<Arrival> arrivals_;     // When rounds that are not ready first had something.
  Round awaited_ = 0;          // The lowest mark that is waited for.
  InputId last_input_ = 0;
  Round taken_end_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t acked_ = 0;
  Fifo<Unacked> unacked_;
};

}  // namespace grove
