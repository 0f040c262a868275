#include "clients/send/timeline.h"

#include <absl/time/time.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/assert.h"

namespace grove::send {
namespace {

// With more empty rounds than this between any two rows, the deployment's rounds were not meant for the file.
constexpr Moment max_rounds_between_rows = 100;

constexpr std::size_t max_sample_times = 10;

constexpr Micros minute = 60 * second;
constexpr Micros hour = 60 * minute;
constexpr Micros day = 24 * hour;
// Longer than the gap between yearly readings.
constexpr Micros min_gap_after_unset_clock = 400 * day;

using Times = std::span<const Micros>;

// Clocks start again at New Year of 1980, 2000 or the like, in some zone. GPS starts on 6 January.
bool is_factory_setting(Micros time) {
  const absl::CivilDay date = absl::ToCivilDay(absl::FromUnixMicros(time + day), absl::UTCTimeZone());
  return date.year() <= 2010 && absl::GetYearDay(date) <= 7;
}

// Leaves out early times that lie far from the rest, and either are few or start at a factory setting.
Times without_unset_clock(Times times) {
  std::size_t first = 0;
  for (std::size_t next = 1; next < times.size(); ++next) {
    if (times[next] - times[next - 1] < min_gap_after_unset_clock) continue;
    const bool rest_is_close =
        next + 1 < times.size() && times[next + 1] - times[next] < min_gap_after_unset_clock;
    if ((rest_is_close && next * 3 <= times.size()) || is_factory_setting(times[first])) first = next;
  }
  return times.subspan(first);
}

// The longest step that the times keep, exactly or but for jitter.
Micros step_of(Times times) {
  GROVE_ASSERT(!times.empty());
  Micros exact = 0;
  Micros shortest = 0;
  for (std::size_t next = 1; next < times.size(); ++next) {
    const Micros gap = times[next] - times[next - 1];
    exact = std::gcd(exact, gap);
    shortest = next == 1 ? gap : std::min(shortest, gap);
  }
  if (exact == shortest) return exact;
  for (const Micros unit : {day, hour, minute, 5 * second, second}) {
    for (const Micros step : {(shortest + unit / 2) / unit * unit, unit}) {
      const Micros jitter = jitter_of(step);
      const auto keeps_step = [&](Micros time) {
        return phase_of(time + jitter, times[0], step) <= 2 * jitter;
      };
      if (step > exact && shortest > 2 * jitter && std::ranges::all_of(times, keeps_step)) return step;
    }
  }
  return exact;
}

void take_leeway(std::optional<Micros> leeway, Timeline& timeline) {
  timeline.leeway = leeway.value_or(0);
  timeline.leeway_is_in_doubt = !leeway;
}

}  // namespace

bool is_history(const Survey& survey, bool whole, const Timeline& clock) {
  return survey.timed && survey.latest && *survey.latest < clock.origin - (whole ? 0 : min_age_of_history);
}

Micros first_set_time(const Survey& survey) {
  const std::vector<Micros> times = survey.times();
  return times.empty() ? 0 : without_unset_clock(times).front();
}

std::optional<Span> span_of_sample(const Survey& survey) {
  if (!survey.timed || !survey.earliest) return std::nullopt;
  const std::vector<Micros> times = survey.times();
  if (times.size() > max_sample_times) return std::nullopt;
  return Span{without_unset_clock(times).front(), times.back()};
}

Timeline choose_timeline(const Survey& survey, bool whole, const Timeline& clock,
                         const TimelineOptions& options) {
  if (!survey.timed) return {};
  const std::vector<Micros> all_times = survey.times();
  Times times = all_times;
  Timeline timeline{options.origin.value_or(clock.origin), options.interval.value_or(clock.interval)};
  if (options.replay && !options.origin && is_history(survey, whole, clock)) {
    times = without_unset_clock(times);
    timeline.origin = times.front();
    timeline.replays_history = true;
    timeline.skips_unset_clock = times.size() < all_times.size();
    const Micros step = survey.has_all_times() ? step_of(times) : survey.interval;
    if (!options.interval && whole && step > max_rounds_between_rows * clock.interval)
      timeline.interval = step;
  }
  if (options.leeway) {
    timeline.leeway = *options.leeway;
    return timeline;
  }
  Bunching& bunching = timeline.bunching.emplace(timeline.origin, timeline.interval,
                                                 !options.origin && !timeline.replays_history);
  for (const Micros time : times) bunching.add(time);
  timeline.latest = survey.latest.value_or(0);
  whole ? timeline.finish() : take_leeway(bunching.leeway_so_far(), timeline);
  return timeline;
}

void Timeline::follow(Micros time) {
  if (!bunching || time <= latest) return;
  latest = time;
  bunching->add(time);
  take_leeway(bunching->leeway_so_far(), *this);
}

void Timeline::finish() {
  if (bunching) take_leeway(bunching->leeway(), *this);
  bunching.reset();
}

bool Timeline::is_early(Micros time) const {
  const Micros jitter = jitter_of(interval);
  return bunching && time >= origin - jitter && phase_of(time, origin, interval) >= interval - jitter;
}

}  // namespace grove::send
