#pragma once

#include <functional>

#include "grove/verdict.h"
#include "protocol/wire/messages.h"

namespace grove {

// The verdict of every reading that was taken in these rounds for these positions of config.sensors.
// It may span skips, and rounds that were never submitted. A sensor's verdicts come in order of rounds.
struct VerdictRun {
  RoundRange rounds;
  std::uint32_t first_sensor = 0;
  std::uint32_t end_sensor = 0;
  Verdict verdict = Verdict::saved;
};
using OnVerdictRun = std::function<void(const VerdictRun&)>;

// Throws MalformedInput.
void check_welcome(const Welcome& welcome, std::size_t sensor_count);

// Gives the verdicts of rounds that the log has passed under this grant, in order.
void judge_by_grant(const Grant& grant, RoundRange rounds, std::uint32_t sensor_count,
                    const OnVerdictRun& report);

// For the readings that were left when a lease ended in this state.
Verdict refusal_for(LeaseState state);

}  // namespace grove
