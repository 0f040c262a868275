#include "clients/send/trouble_notes.h"

#include <fmt/format.h>

#include <utility>

#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

constexpr std::chrono::seconds quiet_wait{3};
constexpr std::size_t max_segments_named = 10;

std::string problem_of(const Lane& lane) {
  const std::string problem = lane.started() ? lane.feed().connection_problem() : "";
  return problem.empty() ? "" : fmt::format(" ({})", problem);
}

std::string_view explain(Verdict reason) {
  if (reason == Verdict::fenced) return "another source has taken over its sensors";
  if (reason == Verdict::held)
    return "a gateway has its sensors: send the readings to that, or stop it first";
  if (reason == Verdict::retired) return "an edit of the campus has changed its sensors";
  if (reason == Verdict::not_allowed) return "this directory's keys or campus do not match the collector's";
  return to_string(reason);
}

}  // namespace

void TroubleNotes::note_unreached(const std::filesystem::path& dir) {
  first_try_ = first_try_.value_or(Clock::now());
  if (Clock::now() - *first_try_ < quiet_wait || std::exchange(noted_unreached_, true)) return;
  Report::note(fmt::format("no answer yet from the deployment in {}{}: is it up? Still trying", dir.string(),
                           problem_of(dispatcher_.lanes().front())));
}

void TroubleNotes::note_waits() {
  const Clock::time_point now = Clock::now();
  for (const Lane& lane : dispatcher_.lanes()) {
    if (!lane.started() || lane.holds_back()) continue;
    if (const auto reason = lane.feed().stop_reason()) {
      note(lane, fmt::format("has stopped: {}", explain(*reason)));
    } else if (!lane.drained() && now - lane.last_progress() > quiet_wait) {
      note(lane, lane.feed().attached() ? "is waiting for verdicts" : "has no path to the collector yet");
    }
  }
}

void TroubleNotes::note(const Lane& lane, std::string_view trouble) {
  if (noted_.size() >= max_segments_named || !noted_.emplace(lane.segment(), lane.feed().stopped()).second)
    return;
  Report::note(fmt::format("segment {} {}{}", shown(campus_.segments[lane.segment()].name), trouble,
                           problem_of(lane)));
}

}  // namespace grove::send
