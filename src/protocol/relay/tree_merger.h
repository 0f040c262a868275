#pragma once

#include <optional>
#include <vector>

#include "base/fifo.h"
#include "protocol/relay/hold.h"
#include "protocol/relay/lane.h"
#include "protocol/tuning.h"
#include "protocol/wire/standing_queue.h"

namespace grove {

// One tree at one relay: decides how long to hold rounds for siblings. Each input has a mark, below which it
// has sent all that it means to, and rounds below every mark are ready. What is out of step with most
// sources, behind or ahead, goes into a second lane that waits for nobody and makes nobody wait.
class TreeMerger {
 public:
  void set_role(const TreeRole& role, const Tempo& tempo);

  // Also adds the input. A new one is waited for only once it has caught up.
  void set_mark(InputId input, Round mark, const Credit& credit);
  // For a child, after its mark. One that is late by no more than its links explain is waited for from now
  // on.
  void allow_for_path(InputId child, Micros now);
  // Ignored unless the input has a mark.
  void set_strain(InputId input, const Strain& strain, Micros now);
  void remove_input(InputId input);
  bool has_input(InputId input) const;
  void add(const Partial& partial, bool aside, InputId input, std::uint32_t receipt, const Credit& credit,
           Micros now);

  // Works out what is ready, giving up on inputs that are overdue. Returns the next deadline.
  Micros decide(const Credit& credit, bool short_of_memory, Micros now);
  // If just one frame of rounds is held, an input that it waits for: the one that came last before, if it can
  // be. Call it straight after decide.
  std::optional<InputId> likely_last_input(const Credit& credit);
  // The oldest round that can go now, or no_round.
  Round ready_round(bool aside) const;
  // As PendingRounds::take, from the lane of outgoing.route, which has a ready round.
  bool take(std::size_t max_bytes, Outgoing& outgoing, Micros now);
  // The oldest round in step that has yet to leave, or no_round.
  Round first_held_round() const { return main_.pending().first_round(); }
  // This relay's own mark, for its parent.
  Round mark() const { return std::min(awaited_, std::max(taken_end_, main_.pending().first_round())); }

  // How long the oldest round in step has been ready.
  Micros ready_wait(Micros now) { return ready_times_.wait_of(ready_round(false), now); }
  // What the inputs have reported.
  Strain strain_below(const Credit& credit, Micros now) const;
  bool empty() const { return main_.pending().empty() && aside_.pending().empty(); }
  std::size_t size_bytes() const { return main_.pending().size_bytes() + aside_.pending().size_bytes(); }
  std::size_t series_count() const {
    return std::max(main_.pending().series_count(), aside_.pending().series_count());
  }

 private:
  struct Input {
    InputId id = 0;
    Round mark = 0;
    bool excused = true;  // Nobody waits for it until it catches up.
    std::uint32_t sensors = 1;
    Strain strain;
    Micros strain_at = 0;
  };
  struct Arrival {
    Round end = 0;
    Micros time = 0;
  };

  std::vector<Input>::iterator place_of(InputId input);
  template <class Value>
  Round median_by_sensors(Round floor, Value value_of) const;
  bool is_far_ahead(Round round, const Credit& credit) const;
  Micros time_since_left(Round end, Micros now) const;
  Micros overtaken_in_overload() const { return tempo_.window_time() / 2; }
  bool is_long_overtaken(Round end, const Credit& credit, Micros now) const;
  void find_awaited(Round floor);
  Round ready_end(const Credit& credit) const;
  Micros excuse_overdue(const Credit& credit, bool short_of_memory, Micros now);

  Tempo tempo_{.block_rounds = 32, .window_rounds = max_window_rounds};  // Until there are orders.
  Hold hold_;
  Lane main_;
  Lane aside_;
  std::vector<Input> inputs_;  // In order of id.
  Fifo<Arrival> arrivals_;     // When rounds that are not ready first had something.
  Fifo<Arrival> departures_;   // When taken_end_ rose, lately.
  Round awaited_ = 0;          // The lowest mark that is waited for.
  Round ready_below_ = 0;      // As of the last decision. It is at most awaited_.
  InputId last_input_ = 0;
  Round taken_end_ = 0;
  Micros decided_at_ = 0;
  ReadyTimes ready_times_;
};

}  // namespace grove
