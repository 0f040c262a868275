#include "upgrade/old_spool/held_value.h"

namespace grove::old {
namespace {

void cut(HeldValue::Report& report, HeldValue::Moment at) {
  report.end = std::min(report.end, std::max(at.round, report.at.round + 1));
}

}  // namespace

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

}  // namespace grove::old
