#include "clients/send/timeline.h"

namespace grove::send {
namespace {

// With more empty rounds than this between any two rows, the deployment's rounds were not meant for the file.
constexpr Moment max_rounds_between_rows = 100;

// An unfinished input that begins just before the deployment did is live, and not history.
constexpr Micros min_age_of_history = 3600 * second;

}  // namespace

Timeline choose_timeline(const Survey& survey, bool whole, const Timeline& clock,
                         const TimelineOptions& options) {
  if (!survey.timed) return {};
  const Moment history_ends = clock.origin - (whole ? 0 : min_age_of_history);
  if (options.origin || !survey.latest || *survey.latest >= history_ends) {
    return {options.origin.value_or(clock.origin), options.interval.value_or(clock.interval)};
  }
  const bool sparse = whole && survey.interval > max_rounds_between_rows * clock.interval;
  return {*survey.earliest, options.interval.value_or(sparse ? survey.interval : clock.interval), true};
}

}  // namespace grove::send
