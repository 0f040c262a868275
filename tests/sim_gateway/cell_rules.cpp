#include "sim_gateway/cell_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "sim/network.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

using Kind = Utterance::Kind;

class Cell {
 public:
  Cell(const Diary& diary, const SensorDiary& sensor, Round round)
      : diary_(diary),
        sensor_(sensor),
        round_(round),
        start_(diary.start_of(round)),
        end_(diary.start_of(round + 1)) {}

  Allowance of_plain_sensor() const;
  Allowance of_held_sensor() const;

 private:
  auto said_before(Micros time) const {
    return std::ranges::lower_bound(sensor_.utterances, time, {}, &Utterance::time);
  }
  bool is_upset(const Utterance& said) const {
    // A new lease starts with the next round.
    const Micros since = diary_.start_of(diary_.clock.round_at(said.rests_on)) - clock_margin;
    const bool outlasts_restore = said.time >= start_ && said.first_sent_at > diary_.last_restore &&
                                  round_ >= diary_.backup_end && came_in_time(said.first_success.at);
    const auto touches = [&](const Upset& upset) {
      return round_ >= upset.first_round && since < upset.until && !(upset.is_restore && outlasts_restore);
    };
    return std::ranges::any_of(sensor_.upsets, touches) || std::ranges::any_of(diary_.upsets, touches);
  }
  bool came_in_time(Micros answered_at) const { return answered_at < end_ + diary_.lateness - clock_margin; }
  // Whatever the answer was, a gateway had no cause to pass it over in this round.
  bool is_owed(const Utterance& said) const {
    const bool needs_success = (diary_.spools_fill_up && sensor_.has_logger) || sensor_.may_be_refused;
    return came_in_time(needs_success ? said.first_success.at : said.first_answered_at) && !is_upset(said);
  }

  const Diary& diary_;
  const SensorDiary& sensor_;
  Round round_;
  Micros start_;
  Micros end_;
};

Allowance Cell::of_plain_sensor() const {
  Allowance allowance;
  std::vector<int> demanded;
  for (const Utterance& said : std::ranges::subrange(said_before(start_), said_before(end_))) {
    if (said.kind != Kind::value || said.first_sent_at == never) continue;
    allowance.values.push_back(said.value);
    if (must_count(diary_, sensor_, said)) demanded.push_back(said.value);
    allowance.may_be_empty &= !is_owed(said);
  }
  if (demanded.size() > 1)
    throw Violation(
        fmt::format("two readings of one cell are acknowledged (round {}, {})", round_, sensor_.name));
  const bool is_saved = sensor_.saved_rounds.contains(round_);
  allowance.may_be_empty &= !is_saved;
  // A gateway need not hear of the last readings of a lease that is retired or lost.
  if (!is_saved && diary_.last_retirement + diary_.last_restore == 0 && demanded.empty())
    allowance.values.clear();
  return demanded.empty() ? allowance : Allowance{demanded, false};
}

// It goes back from the round's end, until it meets something that the gateways must have heeded.
Allowance Cell::of_held_sensor() const {
  Allowance allowance{.may_be_empty = false};
  // A death takes effect as it arrives, by a clock that may be behind.
  bool may_have_ended = sensor_.may_be_refused || end_ + clock_margin > diary_.closed_at ||
                        std::ranges::any_of(said_before(end_), said_before(end_ + clock_margin),
                                            [](const Utterance& said) { return said.kind == Kind::death; });
  for (const Utterance& said :
       std::ranges::subrange(sensor_.utterances.begin(), said_before(end_)) | std::views::reverse) {
    const bool is_own = said.time >= start_;
    if (!is_own && said.time + sensor_.hold <= start_) break;
    if (said.first_sent_at == never) continue;
    if (said.kind == Kind::value) {
      allowance.values.push_back(said.value);
      if (!is_owed(said)) {
        // Even a value that is refused ends the hold of an older one.
        if (came_in_time(said.first_answered_at) && !is_upset(said)) break;
        continue;
      }
      allowance.may_be_empty = may_have_ended && !is_own;
      if (!may_have_ended && !is_own) tally(Sight::repeat);
      return allowance;
    }
    may_have_ended = true;
    if (said.kind == Kind::death ? said.first_answered_at < start_ - clock_margin && !is_upset(said)
                                 : is_owed(said))
      break;
  }
  allowance.may_be_empty = true;
  return allowance;
}

}  // namespace

Allowance allowance_of(const Diary& diary, const SensorDiary& sensor, Round round) {
  const Cell cell(diary, sensor, round);
  return sensor.hold > 0 ? cell.of_held_sensor() : cell.of_plain_sensor();
}

bool must_count(const Diary& diary, const SensorDiary& sensor, const Utterance& reading) {
  if (!reading.is_acknowledged()) return false;
  const Round round = diary.clock.round_at(reading.time);
  // A reading without a time counts in the round in which it arrives, by a clock that may be behind.
  const bool was_unsaved = sensor.has_times ? sensor.unsaved_rounds.contains(round)
                                            : reading.first_sent_at <= diary.last_restore &&
                                                  sensor.unsaved_rounds.lower_bound(diary.clock.round_at(
                                                      reading.time - slow_clock_error - clock_margin)) !=
                                                      sensor.unsaved_rounds.end();
  if (was_unsaved && !reading.last_success.follows_restore) return false;
  const bool is_excused = reading.last_success.returned_at < diary.last_retirement;
  return !is_excused || !sensor.undelivered.contains(reading.value);
}

}  // namespace grove::sim
