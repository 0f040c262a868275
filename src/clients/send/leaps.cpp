#include "clients/send/leaps.h"

#include <fmt/format.h>

#include <algorithm>

namespace grove::send {

Leaps::Leaps(const Campus& campus, const Survey& survey, bool whole, Dispatcher& dispatcher)
    : dispatcher_(dispatcher), longest_(longest_leap(campus.round_period)), judge_(campus.round_period) {
  const std::size_t half =
      (campus.sensors.size() - std::ranges::count_if(campus.sensors, &Sensor::retired)) / 2;
  is_stream_of_most_ = !whole && survey.sensors.size() > half;
  // A single round is no replay.
  if (!whole || survey.earliest == survey.latest) return;
  std::vector<Moment> lasts;
  lasts.reserve(survey.sensors.size());
  for (const SensorId sensor : survey.sensors) lasts.push_back(survey.latest_of(sensor));
  std::ranges::sort(lasts, std::greater());
  last_of_file_ = lasts[lasts.size() / 2];
  if (lasts.size() > half) last_of_campus_ = lasts[half];
}

Round Leaps::present() const {
  Round present = 0;
  for (const Lane& lane : dispatcher_.lanes()) {
    if (lane.started()) present = std::max(present, lane.feed().present_round().value_or(0));
  }
  return present;
}

void Leaps::on_round(Round round, Round clock_round) {
  if (round < passed_) return;
  const RoundRange gap{std::exchange(passed_, round + 1), round};
  const bool is_inside_file = judge_.rounds() >= 2 && round < last_of_file_;
  // Most gaps are too short for the present to matter, which takes a look at every lane.
  if (!is_inside_file && judge_.is_leap(gap, 0) && judge_.is_leap(gap, present()))
    judge_.doubt(gap, present());
  if (judge_.shows_replay(round, clock_round)) judge_.dispel();
  if (!judge_.in_doubt()) dispatcher_.vouch_for(round);
}

void Leaps::note_doubt(Round clock_round) const {
  const auto goes_by_clock = [](const Lane& lane) {
    return lane.started() && lane.feed().campus_goes_by_clock();
  };
  if (!judge_.in_doubt()) {
    if (passed_ > std::max(clock_round, present()) + 2 &&
        std::ranges::any_of(dispatcher_.lanes(), goes_by_clock)) {
      Report::note(
          fmt::format("round {} is ahead of the clock, which this campus goes by, so it stays provisional "
                      "until its time. "
                      "For a replay, give --replay",
                      passed_ - 1));
    }
    return;
  }
  Report::note(fmt::format(
      "round {} is far ahead of the clock and of the rows before it, so the rounds before it stay open for "
      "live readings. For a replay of the campus, --replay lets them become final",
      judge_.doubted_end()));
}

bool Leaps::is_stray(Round round) {
  if (round <= last_of_campus_ || (is_stream_of_most_ && judge_.is_sure_of_replay())) return false;
  if (round == last_refused_) return true;
  const Round present = std::max(dispatcher_.open_round(), this->present());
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
