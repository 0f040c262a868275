#pragma once

#include <stdexcept>

#include "contract/sensor_record.h"

namespace grove::contract {

class Breach : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Totals {
  std::uint64_t count = 0;
  unsigned __int128 sum = 0;
  unsigned __int128 sum_squares = 0;
  std::optional<std::pair<Value, Value>> extremes;  // If the series shows them.
  std::map<Value, std::uint64_t> bands;  // Likewise. The counts, by the lower edges. The first edge is 0.

  bool operator==(const Totals&) const = default;
};

// The totals of each series, by round.
using Rows = std::multimap<Round, Totals>;

// The series in which a round expects each sensor.
using Expected = std::multimap<Sensor, Series>;

// What gateways promise, judged only by what senders, readers and the operator see and do. It includes
// nothing of the product, and knows of no fault that could excuse a breach. Any call may throw a Breach.
class Contract {
 public:
  explicit Contract(Time round_period = 1) : period_(round_period) {}

  // Edits take effect in order, at rounds that are not promised.
  void place(Sensor sensor, const Place& place);
  // Its holds may end in any open round, since it may be changing gateways.
  void doubt_holds(Sensor sensor) { sensors_.at(sensor).doubt_holds(final_below_, true); }
  // For a reading that no gateway holds. Its round may be final before its sender hears of that.
  void doubt_holds_from(const Reading& reading) {
    sensors_.at(reading.sensor).doubt_holds(std::min<Round>(final_below_, reading.time / period_), true);
  }
  // The same, but a value that was sent early keeps its hold if its time comes after settle().
  void doubt_running_holds(Sensor sensor) { sensors_.at(sensor).doubt_holds(final_below_, false); }
  // As doubt_holds() for all sensors, and for those that are added before settle().
  void doubt_all_holds();
  // All edits and changes of gateway are over before this round.
  void settle(Round round);
  // The successes that these givers have given so far bind nobody any more, but for the readings that are
  // saved.
  void give_up(const std::set<Giver>& givers, const Rows& saved = {});
  // No success binds for a reading that has been sent so far, since the success of a retry only repeats the
  // first. If it is known what each round had saved over all series, the other timed readings still bind.
  void give_up_sent(const std::optional<Rows>& saved = std::nullopt);
  // Readers see the rounds from this one on anew. Every success still binds.
  void restore(Round final_below);

  // Call it for each attempt. One that gets no answer may count or not.
  void send(const Reading& reading) { sensors_.at(reading.sensor).send(reading); }
  void acknowledge(const Reading& reading, Giver giver = 0, Time now = 0);
  void refuse(const Reading& reading);
  // A bad value or a death, which may end a hold from this time on.
  void send_end(Sensor sensor, Time earliest, Time time) { sensors_.at(sensor).send_end(earliest, time); }
  // It has not waited at a broker, so it ends nothing before this time after all.
  void date_end(Sensor sensor, Time earliest, Time time) { sensors_.at(sensor).date_end(earliest, time); }
  void acknowledge_end(Sensor sensor, Time time, Time now) { sensors_.at(sensor).acknowledge_end(time, now); }

  // A row that is never shown is empty.
  void see_complete(Series series, Round round, const Totals& totals);
  void see_final(Round round, Expected expected);
  // Once all has healed: no acknowledged reading may still wait for its round.
  void finish() const;

  std::uint64_t success_count() const { return success_count_; }
  // Of rounds in which a held value had to be repeated.
  std::uint64_t repeat_count() const { return repeat_count_; }

 private:
  struct RoundRecord {
    std::map<Series, Totals> rows;
    Expected expected;
  };

  // Of those that count as repeats, only the ones that are in their own rounds too.
  std::map<Sensor, std::set<Value>> readings_in(const Rows& saved) const;
  void judge(Round round);
  void judge_row(Round round, Series series, const std::vector<Cell>& cells);

  Time period_;
  std::map<Sensor, SensorRecord> sensors_;
  std::map<Round, RoundRecord> rounds_;
  Round final_below_ = 0;
  bool doubts_all_holds_ = false;
  std::uint64_t success_count_ = 0;
  std::uint64_t repeat_count_ = 0;
};

}  // namespace grove::contract
