#include "clients/send/leaps.h"

#include <fmt/format.h>

#include <algorithm>

#include "clients/client/leap.h"

namespace grove::send {

Leaps::Leaps(const Campus& campus, const Survey& survey, bool whole, const Dispatcher& dispatcher)
    : dispatcher_(dispatcher), longest_(longest_leap(campus.round_period)) {
  const std::size_t half =
      (campus.sensors.size() - std::ranges::count_if(campus.sensors, &Sensor::retired)) / 2;
  // A single round is no replay.
  if (survey.sensors.size() <= half || (whole && survey.earliest == survey.latest)) return;
  std::vector<Moment> lasts;
  lasts.reserve(survey.sensors.size());
  for (const SensorId sensor : survey.sensors) lasts.push_back(survey.latest_of(sensor));
  std::ranges::sort(lasts, std::greater());
  replayed_through_ = whole ? lasts[half] : no_round;
}

bool Leaps::is_stray(Round round) {
  if (round <= replayed_through_) return false;
  if (round == last_refused_) return true;
  Round present = dispatcher_.open_round();
  for (const Lane& lane : dispatcher_.lanes()) {
    if (lane.started()) present = std::max(present, lane.feed().present_round().value_or(0));
  }
  if (round <= present + longest_) return false;
  if (!std::exchange(last_refused_, round)) {
    Report::note(fmt::format(
        "round {} is far ahead of round {}, which the clock and the rows have reached. If it is right, give "
        "--replay: the rounds before it may then become final",
        round, present));
  }
  return true;
}

}  // namespace grove::send
