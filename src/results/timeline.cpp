#include "results/timeline.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <ranges>
#include <tuple>

#include "store/cells.h"

namespace grove {

struct Timeline::StandInRounds {
  StandInsBySensor by_sensor;
  Round end = 0;

  std::once_flag summed;
  std::vector<Correction> corrections;
  RoundSet corrected_rounds;
};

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

const RoundSet& stood_in(const Timeline& timeline, SensorId sensor) {
  static const RoundSet none;
  if (!timeline.stand_ins) return none;
  const StandInsBySensor& all = timeline.stand_ins->by_sensor;
  const auto found = std::ranges::lower_bound(all, sensor, {}, &StandInsBySensor::value_type::first);
  return found != all.end() && found->first == sensor ? *found->second : none;
}

void sum_corrections(const Timeline& timeline, Timeline::StandInRounds& stand_ins) {
  const Campus& campus = *timeline.campus;
  std::map<std::tuple<Round, Round, SeriesId>, std::int64_t> sums;
  for (const auto& [sensor, own] : stand_ins.by_sensor) {
    for (const RoundRange range : own->ranges()) {
      ++sums[{range.first, range.end, campus.sensors[sensor].series}];
      timeline.namesakes->for_each(sensor, [&](SensorId id) {
        const Sensor& other = campus.sensors[id];
        const RoundRange replaced = store::intersection(range, service_of(other, timeline.version_starts));
        if (!replaced.empty()) --sums[{replaced.first, replaced.end, other.series}];
      });
    }
  }
  for (const auto& [key, sensors] : sums) {
    if (sensors == 0) continue;
    const auto [first, end, series] = key;
    stand_ins.corrections.push_back({{first, end}, series, sensors});
    stand_ins.corrected_rounds.add({first, end});
  }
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

void Timeline::set_stand_ins(StandInsBySensor rounds) {
  stand_ins = std::make_shared<StandInRounds>();
  for (const auto& [sensor, own] : rounds) stand_ins->end = std::max(stand_ins->end, own->end());
  stand_ins->by_sensor = std::move(rounds);
}

std::span<const Timeline::Correction> Timeline::corrections_for(RoundRange rounds) const {
  if (!stand_ins || rounds.first >= stand_ins->end) return {};
  std::call_once(stand_ins->summed, sum_corrections, *this, *stand_ins);
  if (!stand_ins->corrected_rounds.overlaps(rounds)) return {};
  return stand_ins->corrections;
}

std::vector<SensorId> Timeline::ids_that_stood_in() const {
  if (!stand_ins) return {};
  const auto ids = std::views::keys(stand_ins->by_sensor);
  return {ids.begin(), ids.end()};
}

const RoundSet& Timeline::rounds_stood_in(SensorId sensor) const { return stood_in(*this, sensor); }

Round Timeline::last_end_of(SensorId sensor) const {
  return std::max(service_of(campus->sensors[sensor], version_starts).end, stood_in(*this, sensor).end());
}

bool Timeline::expects(SensorId sensor, Round round) const {
  const auto stands_in = [&](SensorId id) { return stood_in(*this, id).contains(round); };
  bool is_replaced = false;
  namesakes->for_each(sensor, [&](SensorId other) { is_replaced |= stands_in(other); });
  return stands_in(sensor) || (!is_replaced && in_service(campus->sensors[sensor], version_of(round)));
}

}  // namespace grove
