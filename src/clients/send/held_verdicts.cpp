#include "clients/send/held_verdicts.h"

#include "base/assert.h"

namespace grove::send {

void HeldVerdicts::expect_value(Round round, SensorId sensor) {
  if (const auto older = find(no_round, sensor); older != values_.end()) {
    older->second.is_newest = false;
    forget_if_done(older);
  }
  values_.try_emplace({sensor, round});
}

bool HeldVerdicts::is_refused(SensorId sensor) {
  const Value& value = newest_of(sensor);
  return value.unanswered == 0 && value.verdict != Verdict::saved;
}

void HeldVerdicts::expect_repeat(SensorId sensor) {
  ++newest_of(sensor).unanswered;
  ++repeats_;
}

std::optional<HeldVerdicts::Answer> HeldVerdicts::take(Round round, SensorId sensor, Verdict verdict) {
  const auto found = find(round, sensor);
  GROVE_ASSERT(found != values_.end() && found->second.unanswered > 0);
  Value& value = found->second;
  const Round first_round = found->first.second;
  --value.unanswered;
  if (verdict == Verdict::saved && round != first_round) ++saved_repeats_;
  std::optional<Answer> answer;
  if (value.verdict != Verdict::saved) {
    // A round that may have counted outweighs any refusal.
    if (!value.verdict || verdict == Verdict::saved || verdict == Verdict::expired) value.verdict = verdict;
    if (verdict == Verdict::saved) {
      answer = {round, verdict};
    } else if (value.unanswered == 0) {
      answer = {first_round, *value.verdict};
    }
  }
  forget_if_done(found);
  return answer;
}

HeldVerdicts::Values::iterator HeldVerdicts::find(Round round, SensorId sensor) {
  const auto later = values_.upper_bound({sensor, round});
  if (later == values_.begin() || std::prev(later)->first.first != sensor) return values_.end();
  return std::prev(later);
}

HeldVerdicts::Value& HeldVerdicts::newest_of(SensorId sensor) {
  const auto newest = find(no_round, sensor);
  GROVE_ASSERT(newest != values_.end());
  return newest->second;
}

void HeldVerdicts::forget_if_done(Values::iterator value) {
  if (!value->second.is_newest && value->second.unanswered == 0) values_.erase(value);
}

}  // namespace grove::send
