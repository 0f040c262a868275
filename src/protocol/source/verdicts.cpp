#include "protocol/source/verdicts.h"

#include <numeric>
#include <utility>

namespace grove {
namespace {

// Calls inside or outside for each part of `rounds`, in order. The ranges are sorted and apart.
template <class Inside, class Outside>
void split_by(std::span<const RoundRange> ranges, RoundRange rounds, Inside inside, Outside outside) {
  for (const RoundRange range : ranges) {
    if (range.end <= rounds.first || range.first >= rounds.end) continue;
    if (rounds.first < range.first) outside(RoundRange{rounds.first, range.first});
    inside(RoundRange{std::max(rounds.first, range.first), std::min(rounds.end, range.end)});
    rounds.first = range.end;
  }
  if (!rounds.empty()) outside(rounds);
}

// In these rounds each sensor is this source's from its start on, but for the rounds that are taken.
void judge_by_starts(const Grant& grant, RoundRange rounds, std::uint32_t sensor_count,
                     const OnVerdictRun& report) {
  const auto has_all = [&](const LeaseRun& run) {
    return run.start <= rounds.first && !run.taken.overlaps(rounds);
  };
  if (std::ranges::all_of(grant.runs, has_all)) return report({rounds, 0, sensor_count, Verdict::saved});
  std::uint32_t position = 0;
  for (const LeaseRun& run : grant.runs) {
    const auto give = [&](Verdict verdict) {
      return [&, verdict](RoundRange part) { report({part, position, position + run.count, verdict}); };
    };
    const Round start = std::clamp(run.start, rounds.first, rounds.end);
    if (rounds.first < start) give(Verdict::already_reported)({rounds.first, start});
    if (start < rounds.end)
      split_by(run.taken.ranges(), {start, rounds.end}, give(Verdict::already_reported),
               give(Verdict::saved));
    position += run.count;
  }
}

}  // namespace

void judge_by_grant(const Grant& grant, RoundRange rounds, std::uint32_t sensor_count,
                    const OnVerdictRun& report) {
  const auto refuse = [&](Verdict verdict) {
    return [&, verdict](RoundRange part) { report({part, 0, sensor_count, verdict}); };
  };
  if (!grant.late.empty() && grant.late.front().empty() && rounds.first < grant.late.front().end) {
    const Round known_from = std::min(rounds.end, grant.late.front().end);
    refuse(Verdict::expired)({std::exchange(rounds.first, known_from), known_from});
    if (rounds.empty()) return;
  }
  // The holes that a lease had when it was ended for it are listed as late.
  const bool was_ended = grant.state == LeaseState::fenced || grant.state == LeaseState::retired;
  split_by(grant.late, rounds, refuse(was_ended ? refusal_for(grant.state) : Verdict::late),
           [&](RoundRange in_time) {
             split_by(grant.reported ? grant.reported->ranges() : std::span<const RoundRange>(), in_time,
                      refuse(Verdict::already_reported),
                      [&](RoundRange own) { judge_by_starts(grant, own, sensor_count, report); });
           });
}

Verdict refusal_for(LeaseState state) {
  switch (state) {
    case LeaseState::retired:
      return Verdict::retired;
    case LeaseState::not_allowed:
      return Verdict::not_allowed;
    case LeaseState::beyond_horizon:
      return Verdict::beyond_horizon;
    case LeaseState::forgotten:
      return Verdict::expired;
    case LeaseState::held:
      return Verdict::held;
    default:
      return Verdict::fenced;
  }
}

void check_welcome(const Welcome& welcome, std::size_t sensor_count) {
  const Grant& grant = welcome.grant;
  const std::size_t granted_sensors =
      std::transform_reduce(grant.runs.begin(), grant.runs.end(), std::size_t{0}, std::plus<std::size_t>(),
                            [](const LeaseRun& run) { return run.count; });
  const bool is_bare_refusal = grant.runs.empty() && grant.frontier == 0 && grant.state > LeaseState::lapsed;
  require_format(granted_sensors == sensor_count || is_bare_refusal, "a grant for other sensors");
  require_format(welcome.window > 0 && welcome.window <= max_window_rounds && grant.frontier < no_round,
                 "a grant out of range");
  const auto overlap = [](RoundRange earlier, RoundRange later) { return earlier.end > later.first; };
  require_format(std::ranges::adjacent_find(grant.late, overlap) == grant.late.end(),
                 "a grant's late rounds are out of order");
}

}  // namespace grove
