#pragma once

#include <array>
#include <boost/dynamic_bitset.hpp>
#include <map>
#include <optional>

#include "protocol/collector/last_outage.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// When each sensor last had a reading saved, how often it has one, and when its source last moved on. Times
// are the log's, to the second, so all replicas agree and a restart forgets nothing. Only health reads it.
class Activity {
 public:
  struct Record {
    std::optional<Micros> heard_at;
    std::optional<Micros> usual_gap;  // Between readings. Known from the second on.
    Micros added_at = 0;
    Micros moved_at = 0;  // When its frontier last rose, or else when it was added.
  };

  // Before each entry is applied to `ledger`.
  void begin_entry(Micros unix_time, const Ledger& ledger);
  // For each partial that the ledger took. It costs a bit for each sensor. Where single skips were
  // dropped, a sensor that is not silent counts as heard: its reading is at most a second older.
  void on_partial(const Partial& partial);
  // Rows skip a sensor whose value is repeated, but it is not silent.
  void on_repeats(std::span<const SensorId> sensors, const RoundSet& rounds);

  // `frontier` is the sensor's in the ledger.
  Record of(SensorId sensor, Round frontier) const;
  // Of runs of sensors that have the same record if they have the same frontier. The last is max_sensor_ids.
  std::vector<SensorId> ends_of_alike() const;

  // With each entry. A restart forgets what came before its checkpoint.
  void note_term(std::uint64_t term, Micros unix_time) { outage_.on_entry(term, unix_time); }
  const LastOutage& last_outage() const { return outage_; }

  // How many rounds a second have lately got a reading, at most. A restart forgets this.
  double rounds_heard_per_s(Micros now) const;

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  struct History {
    Round frontier = 0;
    std::uint32_t added_s = 0;
    std::uint32_t moved_s = 0;
    std::uint32_t heard_s = 0;              // 0 for never.
    std::array<std::uint16_t, 8> gaps_s{};  // The newest first, and 0 where there is none yet.

    bool operator==(const History&) const = default;
    GROVE_FIELDS(frontier, added_s, moved_s, heard_s, gaps_s[0], gaps_s[1], gaps_s[2], gaps_s[3], gaps_s[4],
                 gaps_s[5], gaps_s[6], gaps_s[7])
  };

  // The sensors of a lease mostly share their history.
  struct Run {
    SensorId end = 0;
    History history;

    GROVE_FIELDS(end, history)
  };
  struct FrontierRun {
    SensorId end = 0;
    Round frontier = 0;
  };

  void begin_second(std::uint32_t entry_s, std::span<const FrontierRun> frontiers);
  void append(SensorId end, const History& history);
  bool is_heard(SensorId sensor) const { return sensor < heard_.size() && heard_[sensor]; }
  History with_present_second(History history, Round frontier, bool is_heard) const;

  std::vector<Run> runs_;  // Up to the present second.
  LastOutage outage_;
  std::uint32_t present_s_ = 0;
  boost::dynamic_bitset<> heard_;                   // In the present second.
  std::vector<SensorId> unheard_;                   // Kept only for its memory.
  std::map<std::uint32_t, RoundSet> heard_rounds_;  // By second, for the last few.
};

}  // namespace grove
