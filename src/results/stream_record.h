#pragma once

#include <string>
#include <string_view>

#include "base/history_id.h"
#include "model/moments/round_set.h"

namespace grove {

// What a stream has sent, in few enough bytes for each event. With it, any replica can tell whether a restore
// has changed those rows, and which provisional ones it must correct.
class StreamRecord {
 public:
  StreamRecord(HistoryId history, Round start) : history_(history), stretches_{{start}} {}
  // From what text() gave. Throws UserError.
  explicit StreamRecord(std::string_view text);
  std::string text() const;

  // The last one in which its rows are known to stand.
  HistoryId history() const { return history_; }
  void enter(HistoryId history) { history_ = history; }

  // For rows that come once, in any order. It passes over those from before the start.
  void add(Round first, std::uint32_t digest);
  // Stretches will start at these rounds, which are in order. So no check has to pass one in vain.
  void set_borders(std::vector<Round> rounds);
  // The round from which all must be read again to check the rows from this one on.
  Round check_start(Round round) const { return stretch_of(round)->first; }
  // Call it on a copy for each row from check_start() on. The rows stand if nothing is left from there.
  void take_out(Round first, std::uint32_t digest);
  bool is_empty_from(Round round) const;

  // The rounds whose last rows were provisional. After text() it may have more.
  const RoundSet& provisional() const { return provisional_; }
  void add_provisional(RoundRange rounds);
  void remove_provisional(RoundRange rounds);
  // It has corrected all that the entries up to this one have emptied. 0 if that is not known.
  LogIndex corrected_through() const { return corrected_through_; }
  void set_corrected_through(LogIndex index) { corrected_through_ = index; }

 private:
  // The sum of the digests from this round up to the next stretch. They grow longer with age.
  struct Stretch {
    Round first = 0;
    std::uint32_t digest = 0;
  };

  std::vector<Stretch>::const_iterator stretch_of(Round round) const;
  void thin_out();

  HistoryId history_ = 0;
  std::vector<Stretch> stretches_;
  std::vector<Round> borders_;
  LogIndex corrected_through_ = 0;
  RoundSet provisional_;
  RoundSet rough_provisional_;  // It covers the other in a few ranges.
};

}  // namespace grove
