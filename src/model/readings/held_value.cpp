#include "model/readings/held_value.h"

#include "base/assert.h"

namespace grove {
namespace {

void cut(HeldValue::Report& report, HeldValue::Moment at) {
  report.end = std::min(report.end, std::max(at.round, report.at.round + 1));
}

}  // namespace

HeldValue::Report HeldValue::report(Moment at, std::uint64_t steps, Micros hold, Micros period) {
  GROVE_ASSERT(hold > 0 && period > 0);
  const Micros rounds = std::max<Micros>(1, (at.offset + hold + period - 1) / period);
  return {at, steps, at.round, at.round + static_cast<Round>(rounds)};
}

HeldValue::Outcome HeldValue::add(Report report) {
  if (report.at < ended_at_ && ended_at_ != Moment{}) cut(report, ended_at_);
  const auto place =
      std::ranges::lower_bound(reports_, report.at.round, {}, [](const Report& one) { return one.at.round; });
  if (place == reports_.end() || place->at.round > report.at.round) {
    if (place != reports_.end() && (place->is_answered || place->next > place->at.round))
      return Outcome::outdated;
    reports_.insert(place, report);
    return Outcome::held;
  }
  if (report.at < place->at || (report.at == place->at && report.steps == place->steps))
    return Outcome::repeats;
  return std::exchange(*place, report).is_answered ? Outcome::held : Outcome::replaces;
}

void HeldValue::end(Moment at) {
  ended_at_ = std::max(ended_at_, at);
  for (Report& report : reports_) {
    if (report.at <= at) cut(report, at);
  }
}

Round HeldValue::next_round() const {
  // A late report may have put a second one before the first one's next round.
  Round lowest = no_round;
  for (std::size_t index = 0; index < std::min<std::size_t>(reports_.size(), 2); ++index) {
    const Report& report = reports_[index];
    if (report.next < report.end || !report.is_answered) lowest = std::min(lowest, report.next);
  }
  return lowest;
}

}  // namespace grove
