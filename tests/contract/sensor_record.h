#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace grove::contract {

using Sensor = std::uint32_t;
using Series = std::uint32_t;
using Round = std::uint64_t;
using Time = std::int64_t;  // Round 0 starts at 0.
using Value = std::uint64_t;
using Giver = std::uint64_t;  // Of a success: a gateway, or the collector to one sender.

inline constexpr Time end_of_time = std::numeric_limits<Time>::max();

struct Reading {
  Sensor sensor = 0;
  Time time = 0;
  Value value = 0;
  // If not, it counts in one round between that time and its success. A sensor's are all of one kind.
  bool bears_time = true;
};

struct Place {
  std::optional<Series> series;  // None if the campus lacks the sensor.
  Time hold = 0;

  bool operator==(const Place&) const = default;
};

// What one sensor may add to one round.
struct Cell {
  Sensor sensor = 0;
  std::vector<Value> values;
  bool may_be_empty = true;
  bool is_repeat = false;
};

// All that one sensor has sent and heard, and what follows from that.
class SensorRecord {
 public:
  explicit SensorRecord(Time round_period) : period_(round_period) {}

  // These are as in Contract.
  void place(const Place& place);
  void doubt_holds(Round from, bool covers_early);
  void settle(Round round);
  void give_up(const std::set<Giver>& givers, const std::set<Value>& saved);
  void give_up_sent(std::optional<Value> only = std::nullopt);
  void restore(Round final_below);
  void send(const Reading& reading);
  // True at its first success.
  bool acknowledge(const Reading& reading, Giver giver, Time now);
  void refuse(const Reading& reading) { --sent_.at({reading.time, reading.value}).unrefused; }
  void send_end(Time earliest, Time time) { ends_.try_emplace(time, End{earliest}); }
  void date_end(Time earliest, Time time) { ends_.at(time).earliest = earliest; }
  void acknowledge_end(Time time, Time now) {
    ends_.at(time).heard_at = std::min(ends_.at(time).heard_at, now);
  }

  bool counts_only_in_own_rounds() const { return bears_times_ && longest_hold_ == 0; }
  Cell cell(Round round) const;
  // Whatever is owed. A retirement leaves a repeat in the place of a reading that it gives up.
  std::vector<Value> possible_values(Round round) const;
  // For one of those.
  bool is_repeat(Value value, Round round) const;
  bool may_be_in(std::optional<Series> series, Round round) const {
    return find_place(series, round).has_value();
  }
  // Returns that round, unless the reading may count only once and has counted in another.
  Round count(Round round, Series series, Value value);
  // The first round of a reading that has had a success, and is in no final round.
  std::optional<Round> first_awaited(Round final_below) const;

 private:
  struct Attempts {
    unsigned unrefused = 0;
    Time acknowledged_at = end_of_time;
    std::set<Giver> givers;
    bool is_given_up = false;
    std::size_t least_place = 0;  // A reading that is sent early may count where its sensor was then.

    bool is_owed() const { return !givers.empty() && !is_given_up; }
  };
  struct End {
    Time earliest = 0;
    Time heard_at = end_of_time;
  };
  struct Doubt {
    Round first_round = 0;
    Time until = end_of_time;  // Of values from before this.
    bool covers_early = false;
    std::set<Time> early;  // And of the later ones that were sent by then.
  };

  Time start_of(Round round) const { return static_cast<Time>(round) * period_; }
  auto sent_from(Round round) const { return sent_.lower_bound({start_of(round), 0}); }
  std::size_t least_place(Round round) const {
    return std::prev(least_place_from_.upper_bound(round))->second;
  }
  std::optional<std::size_t> find_place(std::optional<Series> series, Round round) const;
  Cell untimed_cell(Round round) const;
  void add_repeats(Round round, Cell& cell) const;
  bool is_doubted(Time time, Round round) const;

  Time period_;
  bool bears_times_ = true;
  std::map<std::pair<Time, Value>, Attempts> sent_;
  std::map<Time, End> ends_;
  std::map<Value, Round> counted_in_;  // Of readings without times.

  std::vector<Place> places_;
  std::map<Round, std::size_t> least_place_from_{{0, 0}};
  Time shortest_hold_ = end_of_time;
  Time longest_hold_ = 0;
  std::vector<Doubt> doubts_;
};

}  // namespace grove::contract
