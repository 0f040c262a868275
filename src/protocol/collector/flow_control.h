#pragma once

#include <map>

#include "base/history_id.h"
#include "protocol/collector/credit_floor.h"
#include "protocol/collector/credit_window.h"
#include "protocol/collector/frame_sizer.h"
#include "protocol/collector/lag_memory.h"
#include "protocol/collector/overload.h"
#include "protocol/ledger/ledger.h"
#include "protocol/mesh/link_set.h"

namespace grove {

// The leader's one flow control. Marks bring it what relays measure, the log shows where sources are, and
// Credit takes its decisions back down.
class FlowControl {
 public:
  struct Surroundings {
    Tempo tempo;
    // Failures have cost the plan much of its rate. A queue that only some sensors meet is then their
    // trouble.
    bool is_crippled = false;
    Micros own_lag = 0;
    Micros log_queue = 0;  // The standing one, which all sensors meet.
  };

  explicit FlowControl(std::uint64_t term = 0) {
    credit_.term = static_cast<std::uint32_t>(term - first_term_of(history_of(term)));
  }

  void on_mark(LinkId link, const Mark& mark, Micros now) {
    reports_[{link, mark.tree}] = {mark.strain.value_or(Strain{}), now};
  }
  void update(const Ledger& ledger, const Surroundings& around, Micros now);

  const Credit& credit() const { return credit_; }
  Round front() const { return floor_.front(); }
  // How fast most sources have lately moved. It is remembered through the stall that a failure causes.
  double rounds_per_s() const { return peak_rate_; }
  bool is_loaded() const { return overload_.holds(); }
  // The same rate, with a window long enough that a source is not taken for idle between two frames.
  Tempo stretched(Tempo tempo) const;
  // When credit may change with no help from the log.
  Micros next_change() const;

 private:
  struct Report {
    Strain strain;
    Micros time = 0;
  };
  // Of all the leader's children.
  struct Heard {
    Micros worst_queue = 0;
    Micros usual_queue = 0;
    Micros lag = 0;
    bool has_any_queue = false;
    bool wants_credit = false;
  };

  Heard sum_up_reports(const Surroundings& around, Micros now);
  void count_crowds(const Ledger& ledger);
  std::uint32_t window_rounds(const Tempo& tempo) const;
  void move_floor(const Ledger& ledger, const Tempo& tempo, Micros now);
  void measure_rate(const Tempo& tempo, Micros span);
  void adjust(const Ledger& ledger, const Surroundings& around, Micros now);

  Credit credit_{.serial = 1};
  CreditFloor floor_;
  CreditWindow window_;
  FrameSizer frames_;
  std::uint32_t campus_version_ = 0;
  std::uint32_t most_window_rounds_ = 0;  // In that version.
  std::size_t counted_sources_ = 0;
  Micros longest_turn_ = 0;  // Of those.
  Overload overload_;
  std::vector<CreditFloor::Source> sources_;
  std::map<std::pair<LinkId, TreeId>, Report> reports_;
  bool has_queue_ = false;
  Micros adjusted_at_ = 0;
  Round sampled_front_ = 0;
  Round sampled_floor_ = 0;
  Round least_spread_ = no_round;  // From the rear to the front, since a queue began to stand.
  double rate_ = 0;                // Of the front, or in overload of the floor, in rounds a second.
  double peak_rate_ = 0;
  LagMemory lag_;
};

}  // namespace grove
