#pragma once

#include <functional>
#include <map>
#include <set>

#include "model/moments/source_sensor.h"
#include "model/readings/held_value.h"

namespace grove {

// The open rounds of one sensor with `hold_s`, whose reports may come late and in any order.
//
// Each report owns the rounds from its own up to the next report's. Its own round gets that round's first
// value for good. The others get repeats of its newest value until that is stale or ended. So the cells
// depend on the values, and not on when they were counted.
//
// Stamps choose a value's round. Whether a value or an end is the sensor's present state follows from the
// order of arrival, except for what is recognizably a retry or a backlog.
class HoldTimeline {
 public:
  using Moment = HeldValue::Moment;
  using Value = HeldValue;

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
    replaces,   // It is held in the place of a value of its round that has had no verdict.
    duplicate,  // Its round has this report, or a newer one.
    closed,     // It stands for no round that the timeline still has.
  };

  // What becomes of an earlier value of the same round that has yet to be offered that round.
  enum class Earlier : bool { gives_way, keeps_round };

  Outcome add(const Value& value, Earlier earlier = Earlier::gives_way);
  void end(const End& end);
  // Forgets the rounds before this one. Reports that wait still get their turn.
  void close_before(Round round);

  // The first report that has yet to be offered its own round, or no_round.
  Round next_report() const { return waiting_.empty() ? no_round : *waiting_.begin(); }
  // That one has had its turn.
  void count_report(bool has_cell);
  // Those whose newest value has got no cell then, and no verdict since.
  const std::set<Round>& unanswered() const { return unanswered_; }
  void answer(Round report);
  // The value that is repeated.
  std::uint64_t value_of(Round report) const { return reports_.at(report).steps; }
  // These two are for a report that waits: whether a newer value follows its first, and that first one.
  bool is_followed(Round report) const { return reports_.at(report).first_steps != no_reading; }
  std::uint64_t first_value_of(Round report) const;
  // Whether the sensor is known to have sent a value of this very round.
  bool has_report_in(Round round) const;
  // The open rounds that repeat it.
  RoundRange repeats_of(Round report) const { return repeats_of(reports_.find(report)); }
  // Calls visit(RoundRange, steps or no_reading) for all of these rounds that are open and no report's own.
  void for_each_run(RoundRange rounds, const std::function<void(RoundRange, std::uint64_t)>& visit) const;
  // The ends of the last report's own round, and of the last round that has any value.
  Round reports_end() const;
  Round values_end() const;

  // How many reports have yet to be offered their own rounds.
  std::size_t waiting_reports() const { return waiting_.size(); }
  bool waits_for(Round round) const { return waiting_.contains(round); }

  // Whether the present value has not been ended, though it may be stale.
  bool is_live() const { return state_ == State::live; }
  // The time and the steps of that value, even if it has been ended.
  std::pair<Moment, std::uint64_t> present() const { return {present_at_, present_steps_}; }
  // Whether the next value is the sensor's state, whatever its stamp.
  bool awaits_state() const { return state_ == State::restarted || is_resumed(); }
  // The first and last stamps of each run of bad values.
  const std::map<Moment, Moment>& faults() const { return faults_; }
  // The round of the last report before `end`, or 0.
  Round last_report_before(Round end) const;

  // How a value of this time that cannot be kept ends the one before it. Nothing if it is a retry, or if
  // there is no hold left to end.
  std::optional<End::Kind> end_by_lost(Moment at) const;

  Round open_from() const { return open_from_; }

  friend void encode(ByteWriter& out, const HoldTimeline& timeline);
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
    Round end = 0;  // It is stale or ended from here on.
    Origin origin = Origin::reported;
    bool is_answered = false;  // It has counted once, or is known never to.
    // An earlier value of its round, which is to be offered that round in its place.
    std::uint64_t first_steps = no_reading;
  };
  using Reports = std::map<Round, Report>;

  Reports::iterator owner_of(Round round);
  Round end_of_own(Reports::const_iterator report) const;
  RoundRange repeats_of(Reports::const_iterator report) const;
  bool is_dead() const { return state_ == State::dead || state_ == State::suspended; }
  bool is_resumed() const { return state_ == State::resumed || state_ == State::renewed; }
  bool is_present(const Value& value);
  void expect_history();
  void expect_current(Round from, State state);
  Outcome place(const Value& value, bool is_present, Earlier earlier);
  void carry(const Value& value);
  void put(Round round, const Report& report);
  static void cut(Reports::iterator report, Round round);
  void cut_all(Round round);
  bool is_known_fault(Moment at) const;
  void compact(Reports::iterator report);
  static auto plain_fields(auto& self) {
    return std::tie(self.open_from_, self.state_, self.present_at_, self.present_steps_,
                    self.displaced_steps_, self.ended_in_);
  }

  Reports reports_;
  std::set<Round> waiting_;  // Reports that have yet to be offered their own rounds.
  std::set<Round> unanswered_;
  std::map<Moment, Moment> faults_;
  Round open_from_ = 0;

  // The sensor's present state.
  State state_ = State::restarted;
  Moment present_at_;
  std::uint64_t present_steps_ = no_reading;
  std::uint64_t displaced_steps_ = no_reading;  // Of an earlier value with the same stamp.
  Round ended_in_ = 0;
};

}  // namespace grove
