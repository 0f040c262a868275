#include "clients/send/others_history.h"

#include <fmt/format.h>

#include "io/tabular/cell_text.h"

namespace grove::send {

OthersHistory::OthersHistory(const Campus& campus, const Dispatcher& dispatcher, const Timeline& clock)
    : campus_(campus), dispatcher_(dispatcher), clock_(clock) {
  for (const Lane& lane : dispatcher.lanes()) {
    if (!lane.started() || !lane.feed().attached()) continue;
    first_open_ = std::min(first_open_, lane.feed().settled_below());
    end_ = lane.feed().history_end();
  }
  recent_from_ = end_ - std::min<Round>(end_, min_age_of_history / clock.interval);
}

std::optional<std::string> OthersHistory::reason_to_stop(const Survey& survey) const {
  OthersHistory trial = *this;
  std::vector<Micros> times = survey.times();
  times.push_back(survey.latest.value_or(0));
  for (const Micros time : times) {
    if (time < clock_.origin) continue;
    if (auto reason = trial.reason_to_stop(static_cast<Round>(clock_.round_of(time)))) return reason;
  }
  return std::nullopt;
}

std::optional<std::string> OthersHistory::what_would_close() const {
  const std::optional<std::string> names = others();
  if (!names) return std::nullopt;
  return fmt::format(
      "the rows go on past {}, when the deployment began. That makes all earlier rounds final, so any "
      "history "
      "of {} that has not been sent yet would be refused for good. Send all the files in one run, or give "
      "--close-history if there is no more",
      format_time(clock_.origin + static_cast<Micros>(end_) * clock_.interval), *names);
}

void OthersHistory::note_wait() const {
  if (const std::optional<std::string> names = has_history_ && !is_live_ ? others() : std::nullopt) {
    Report::note(fmt::format(
        "this run has no rows of {}. A round of history is provisional until every sensor's rows have come, "
        "or a live source has started",
        *names));
  }
}

std::optional<std::string> OthersHistory::others() const {
  std::vector<SensorId> ids;
  for (SensorId id = 0; id < campus_.sensors.size(); ++id) {
    if (!campus_.sensors[id].retired() && !dispatcher_.is_enlisted(id)) ids.push_back(id);
  }
  if (ids.empty()) return std::nullopt;
  const std::string first = shown(campus_.sensors[ids.front()].name);
  return ids.size() == 1 ? first : fmt::format("{} and {} more of the sensors", first, ids.size() - 1);
}

}  // namespace grove::send
