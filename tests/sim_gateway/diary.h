#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/round_clock.h"

// What the devices said and heard, and what befell the site. All times are true Unix times.
namespace grove::sim {

// The Unix time at which the network's time is 0.
inline constexpr Micros true_clock_offset = 1'800'000'000 * second;
// The lesser error of a gateway's wrong clock.
inline constexpr Micros slow_clock_error = 2 * second;
// Every metric of the gateways' sensors starts here, in steps of 1.
inline constexpr int least_value = -32'768;

// When a gateway gave an answer, and when it had last come back from a retirement.
struct Answer {
  Micros at = never;
  Micros returned_at = 0;
  bool follows_restore = false;  // All its leases had been compared with the restored log.
  bool knew_broker = false;      // It had learned that the broker tells of its starts.
};

struct Utterance {
  enum class Kind : std::uint8_t { value, bad_value, death };

  Kind kind = Kind::value;
  Micros time = 0;      // Its stamp, or when it was sent.
  Micros rests_on = 0;  // The same, or the time of the birth without which it cannot be read.
  int value = 0;        // Unique for its sensor.
  Micros first_sent_at = never;
  Micros first_answered_at = never;
  Answer first_success;
  Answer last_success;

  bool is_acknowledged() const { return first_success.at != never; }
  void hear(bool is_success, Answer answer) {
    first_answered_at = std::min(first_answered_at, answer.at);
    if (is_success && !is_acknowledged()) first_success = answer;
    if (is_success) last_success = answer;
  }
};

// A stretch in which the gateways may rightly know nothing of what a sensor said before: it had no lease, a
// lease without a bequest or a new id, a clock was wrong, or the collector was restored.
struct Upset {
  Round first_round = 0;  // Earlier ones were final already.
  Micros until = never;
  bool is_restore = false;
};

struct SensorDiary {
  std::string name;
  Micros hold = 0;
  bool has_times = true;
  bool has_logger = false;
  bool may_be_refused = false;       // Its way to the gateways can lose messages, or leave them in doubt.
  std::deque<Utterance> utterances;  // In the order of their times.
  std::vector<Upset> upsets{1};
  std::set<Round> saved_rounds;    // By the gateways' verdicts.
  std::set<Round> unsaved_rounds;  // The same, after the backup, in the history that the restore has cut off.
  std::set<int> undelivered;       // The values in the files of those that were retired.
};

struct Diary {
  RoundClock clock;
  Micros lateness = 0;
  bool spools_fill_up = false;
  Micros last_retirement = 0;
  Round backup_end = no_round;  // The backup has no reading from here on.
  Micros last_restore = 0;
  Micros calm_since = never;
  Micros closed_at = never;   // The last gateway then left, and its holds ended.
  std::vector<Upset> upsets;  // Of all sensors.
  std::map<std::string, SensorDiary, std::less<>> sensors;

  Micros start_of(Round round) const { return clock.origin_unix + static_cast<Micros>(round) * clock.period; }
};

}  // namespace grove::sim
