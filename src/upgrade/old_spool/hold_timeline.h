#pragma once

#include <functional>
#include <map>
#include <set>

#include "upgrade/old_log/repeat_runs.h"
#include "upgrade/old_spool/held_value.h"

namespace grove::old {

// The open rounds of one sensor with `hold_s`, whose reports may come late and in any order.
//
// Each report owns the rounds from its own up to the next report's. Its own round gets its value for good.
// The others get repeats of it until it is stale or ended. A repeat is a guess that no report of that round
// will come, so the timeline remembers it, and amends the cell when the guess proves wrong. Once nothing is
// due, the cells therefore depend on the reports and not on when they were counted.
//
// Stamps choose a value's round. Whether a value or an end is the sensor's present state follows from the
// order of arrival, except for what is recognizably a retry or a backlog.
class HoldTimeline {
 public:
  using Moment = HeldValue::Moment;

  struct Value {
    Moment at;
    std::uint64_t steps = 0;
    Round stale_from = 0;

    GROVE_FIELDS(at, steps, stale_from)
  };

  struct End {
    enum class Kind : std::uint8_t {
      stamped,    // A bad value or a death, with the device's time.
      unstamped,  // One of which only the arrival is known.
      past,       // It came together with a later value, which it does not end.
      restart,    // The next value is the sensor's state, whatever its stamp.
      repeated,   // An unstamped one that may be a copy, as may the value after it.
      // These end nothing, and say what the next value is.
      before_history,  // It is the sensor's state only if it is stamped after the last end.
      before_current,  // It is the sensor's state from `at` on, if there is none.
      before_repeat,   // It has the stamp `at`. If that is a suspended value's, the ends were copies too.
      last = before_repeat
    };

    Kind kind = Kind::stamped;
    Moment at;
    Round arrival = 0;
    Round earliest = 0;  // The rounds before this keep their values anyway.

    bool only_announces() const { return kind >= Kind::before_history; }

    GROVE_FIELDS(kind, at, arrival, earliest)
  };

  enum class Outcome : std::uint8_t {
    held,
    replaces,   // It is held in the place of a report of its round that has had no verdict.
    duplicate,  // Its round has this report, or a newer one.
    closed,     // It stands for no round that the timeline still has.
  };

  // The sensor's cells. `is_repeat` says that the value has counted before.
  class Cells {
   public:
    virtual ~Cells() = default;

    // False if the cell is filled or sealed.
    virtual bool add(Round round, std::uint64_t steps, bool is_repeat) = 0;
    // If not, the timeline stops at this round for now.
    virtual bool can_amend(Round round) = 0;
    // For a cell that has had a repeat. Either value may be no_reading.
    virtual void amend(Round round, std::uint64_t former, std::uint64_t steps, bool is_repeat) = 0;
    // The report of this round has found no cell.
    virtual void lose(Round round) = 0;
  };

  HoldTimeline() = default;
  // The rounds that `former` has filled stay as they are.
  explicit HoldTimeline(const HeldValue& former);

  Outcome add(const Value& value);
  void end(const End& end);
  // Forgets the rounds before this one. Reports that wait still get their turn.
  void close_before(Round round);

  // Counts reports in their own rounds, before `end`. Returns the round that it got to.
  Round count_reports(Round end, Cells& cells);
  // Repeats values and amends wrong repeats, likewise. It stops at a report that waits.
  Round repeat(Round end, Cells& cells);
  // The first round in which each of those has something to do, or no_round.
  Round next_report() const { return waiting_.empty() ? no_round : *waiting_.begin(); }
  Round next_repeat() const;

  // The rounds and values of the reports that have neither counted nor been lost.
  std::vector<std::pair<Round, std::uint64_t>> unanswered() const;
  bool owes(Round round, std::uint64_t steps) const {
    const auto report = reports_.find(round);
    return report != reports_.end() && !report->second.is_answered && report->second.steps == steps;
  }
  // Visits what it has put into cells, as far as it remembers that.
  void for_each_written(const std::function<void(RoundRange, std::uint64_t)>& visit) const;
  // Whether the present value has not been ended, though it may be stale.
  bool is_live() const { return state_ == State::live; }
  // The time and the steps of that value. Requires is_live().
  std::pair<Moment, std::uint64_t> present() const { return {present_at_, present_steps_}; }
  const RepeatRuns& repeats() const { return repeats_; }
  Round open_from() const { return open_from_; }

  // As format 8 has a timeline.
  void save_without_repeats(ByteWriter& out) const;
  friend void decode(ByteReader& in, HoldTimeline& timeline);

 private:
  enum class Origin : std::uint8_t {
    reported,
    carried,  // The present value of a device whose clock went back, in a round after the earlier reports.
    dense,    // Each of its rounds has had a report of its own, so there is nothing more to know.
    last = dense
  };
  enum class State : std::uint8_t {
    live,
    ended,
    dead,
    restarted,
    suspended,  // Dead, by repeated ends alone.
    resumed,    // The next value is the sensor's state, from `ended_in_` on.
    renewed,    // Likewise, and the device has said so anew.
    last = renewed
  };

  struct Report {
    Micros offset = 0;
    std::uint64_t steps = 0;
    Round end = 0;   // It is stale or ended from here on.
    Round next = 0;  // Its cells before this are right.
    Origin origin = Origin::reported;
    bool is_answered = false;  // It has counted once, or is known never to.
  };
  using Reports = std::map<Round, Report>;
  enum class Settled : std::uint8_t { counted, not_counted, later };

  Reports::iterator owner_of(Round round);
  Round end_of_own(Reports::const_iterator report) const;
  bool is_dead() const { return state_ == State::dead || state_ == State::suspended; }
  bool is_resumed() const { return state_ == State::resumed || state_ == State::renewed; }
  bool is_present(const Value& value);
  void expect_history();
  void expect_current(Round from, State state);
  Outcome place(const Value& value, bool is_present);
  void carry(const Value& value);
  void put(Round round, const Report& report);
  void cut(Reports::iterator report, Round round);
  void cut_all(Round round);
  bool is_known_fault(Moment at) const;
  Settled settle(Round round, std::uint64_t steps, bool is_repeat, Cells& cells);
  bool repeat_one(Reports::iterator place, Round end, Cells& cells);
  void compact(Reports::iterator report);
  static auto plain_fields(auto& self) {
    return std::tie(self.open_from_, self.state_, self.present_at_, self.present_steps_,
                    self.displaced_steps_, self.ended_in_);
  }

  Reports reports_;
  std::set<Round> waiting_;  // Reports that have yet to be offered their own rounds.
  std::set<Round> due_;      // Reports whose other rounds may not be right yet.
  RepeatRuns repeats_;
  std::map<Moment, Moment> faults_;  // The first and last stamps of each run of bad values.
  Round open_from_ = 0;

  // The sensor's present state.
  State state_ = State::restarted;
  Moment present_at_;
  std::uint64_t present_steps_ = no_reading;
  std::uint64_t displaced_steps_ = no_reading;  // Of an earlier value with the same stamp.
  Round ended_in_ = 0;
};

}  // namespace grove::old
