#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "base/codec.h"
#include "clients/send/timeline.h"
#include "grove/client.h"
#include "model/moments/round_set.h"

namespace grove::send {

// Which leeway each sensor's times have had, in a file for later runs. The leeway depends on the rest of the
// input, so a row that is sent again could otherwise count in a second round.
class PastLeeways {
 public:
  // Keeps the references. The timeline's leeway may change, and its rounds may not.
  PastLeeways(const std::filesystem::path& folder, const Campus& campus, const Timeline& timeline);

  // Whether this run's leeway or an earlier one's moves this time. round_of() is only for such rows.
  bool may_move(Micros time) const;
  std::int64_t round_of(const Entry& row);
  // For every row, since a later run may have any leeway.
  void note_sent(const Entry& row, Micros unix_time);
  // With Feed::closed_rounds(). Only a sensor's first grant counts, and the others give false.
  bool note_grant(SensorId sensor, Feed::ClosedRounds granted);
  bool has_grant(SensorId sensor) const;
  // The rounds that follow one which a source from elsewhere may have closed. It may have counted there a row
  // that a leeway moves.
  std::span<const Round> doubted_rounds(SensorId sensor) const;
  // This run has closed the rounds from its grants up to this one.
  void note_settled(Round below);
  // Before rows go out.
  void save();
  // Once no more will.
  void finish(Round end);

  // The names of those for which a run that kept its record there has closed rounds.
  static std::set<std::string> sensors_sent(const std::filesystem::path& folder);

 private:
  struct Stretch {
    Micros first = 0;
    Micros last = 0;
    Micros leeway = 0;

    GROVE_FIELDS(first, last, leeway)
  };
  // Both by sensor.
  struct Record {
    std::map<std::string, std::vector<Stretch>> stretches;  // The first that has a time counts.
    Trailing<std::map<std::string, RoundRange>> closed;     // The last rounds that no other source passed.

    GROVE_FIELDS(stretches, closed)
  };

  struct Own {
    std::vector<Stretch> stretches;  // The last reaches ahead, so that few rows need a write.
    Micros latest = 0;
    std::optional<Micros> latest_of_earlier;  // Of its rows that an earlier stretch has.
    std::optional<Round> start;               // Once granted.
    RoundRange closed_before;
    std::vector<Round> doubted_rounds;
  };

  static Record read(const std::filesystem::path& file);
  RoundRange closed_earlier(const std::string& name) const;
  void add_stretches(Record& record, const std::string& name, const Own& own) const;
  void add_closed_rounds(Record& record, const std::string& name, const Own& own) const;
  const Stretch* earlier_stretch(const Entry& row) const;

  const Campus& campus_;
  const Timeline& timeline_;
  const std::filesystem::path file_;
  Record earlier_;
  std::unordered_map<SensorId, Own> own_;
  Micros widest_ = 0;
  Round end_ = 0;           // Of the rounds that this run is known to have closed.
  Round latest_start_ = 0;  // Of its grants.
  bool has_rows_ = false;
  bool has_news_ = false;
  bool has_movable_rows_ = false;
  bool has_noted_use_ = false;
  bool has_noted_failure_ = false;
};

}  // namespace grove::send
