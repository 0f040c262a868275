#include "results/timeline.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "results/chapter.h"

namespace grove {
namespace {

// Late rounds of a long period start after the end of 64-bit time.
using WideMicros = __int128;

WideMicros wide_start(const Timeline& timeline, Round round) {
  return timeline.origin_unix + WideMicros{round} * timeline.period;
}

Round first_at(const Timeline& timeline, WideMicros time) {
  const WideMicros round = (time - timeline.origin_unix + timeline.period - 1) / timeline.period;
  return static_cast<Round>(std::clamp<WideMicros>(round, 0, no_round));
}

}  // namespace

Micros Timeline::start_of(Round round) const {
  return static_cast<Micros>(std::min<WideMicros>(wide_start(*this, round), never));
}

Round Timeline::first_round_at(Micros unix_time) const { return first_at(*this, unix_time); }

RoundRange Timeline::window_of(Round round, Micros length, Micros phase) const {
  const WideMicros start = wide_start(*this, round);
  const WideMicros opens = start - ((start - phase) % length + length) % length;
  return {first_at(*this, opens), first_at(*this, opens + length)};
}

RoundRange Timeline::whole_windows(RoundRange rounds, Micros length) const {
  const RoundRange opening = window_of(rounds.first, length);
  const RoundRange whole{opening.first == rounds.first ? opening.first : opening.end,
                         window_of(rounds.end, length).first};
  return whole.empty() ? RoundRange{rounds.end, rounds.end} : whole;
}

std::uint32_t Timeline::version_of(Round round) const {
  const auto started = std::ranges::upper_bound(version_starts, round) - version_starts.begin();
  return std::max<std::uint32_t>(1, static_cast<std::uint32_t>(started));
}

RoundRange Timeline::rounds_of(std::uint32_t version) const {
  return {version == 1 ? 0 : version_starts[version - 1],
          version < version_starts.size() ? version_starts[version] : no_round};
}

void Timeline::set_stand_ins(std::map<SensorId, RoundSet> rounds) {
  stand_ins = std::move(rounds);
  std::map<std::tuple<Round, Round, SeriesId>, std::int64_t> sums;
  for (const auto& [sensor, own] : stand_ins) {
    for (const RoundRange range : own.ranges()) {
      ++sums[{range.first, range.end, campus->sensors[sensor].series}];
      namesakes->for_each(sensor, [&](SensorId id) {
        const Sensor& other = campus->sensors[id];
        const RoundRange replaced = overlap(range, service_of(other, version_starts));
        if (!replaced.empty()) --sums[{replaced.first, replaced.end, other.series}];
      });
    }
  }
  for (const auto& [key, sensors] : sums) {
    if (sensors == 0) continue;
    const auto [first, end, series] = key;
    corrections.push_back({{first, end}, series, sensors});
    corrected_rounds.add({first, end});
  }
}

Round Timeline::last_end_of(SensorId sensor) const {
  const auto found = stand_ins.find(sensor);
  return std::max(service_of(campus->sensors[sensor], version_starts).end,
                  found == stand_ins.end() ? 0 : found->second.end());
}

bool Timeline::expects(SensorId sensor, Round round) const {
  const auto stands_in = [&](SensorId id) {
    const auto found = stand_ins.find(id);
    return found != stand_ins.end() && found->second.contains(round);
  };
  bool is_replaced = false;
  namesakes->for_each(sensor, [&](SensorId other) { is_replaced |= stands_in(other); });
  return stands_in(sensor) || (!is_replaced && in_service(campus->sensors[sensor], version_of(round)));
}

}  // namespace grove
