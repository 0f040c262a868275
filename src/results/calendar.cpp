#include "results/calendar.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

namespace grove {
namespace {

constexpr Micros hour = 3600 * second;
constexpr Micros first_monday = hour * 24 * 4;

Micros offset_at(const absl::TimeZone& zone, Micros unix_time) {
  return zone.At(absl::FromUnixMicros(unix_time)).offset * second;
}

// When the zone's clocks first show this time or a later one.
Micros unix_time_of(const absl::TimeZone& zone, Micros local_time) {
  const absl::CivilSecond civil = absl::CivilSecond(1970) + local_time / second;
  return absl::ToUnixMicros(absl::FromCivil(civil, zone)) + local_time % second;
}

RoundRange months_around(const Timeline& timeline, Micros time, std::int64_t months, absl::TimeZone zone) {
  const absl::CivilMonth month = absl::ToCivilMonth(absl::FromUnixMicros(time), zone);
  absl::CivilMonth opens = month - (month - absl::CivilMonth(0)) % months;
  const auto start_of = [&](absl::CivilMonth one) { return absl::ToUnixMicros(absl::FromCivil(one, zone)); };
  while (start_of(opens + months) <= time) opens += months;
  return {timeline.first_round_at(start_of(opens)), timeline.first_round_at(start_of(opens + months))};
}

// A change of the clocks that is no multiple of the length cuts the windows on both of its sides.
RoundRange short_window_of(const Timeline& timeline, Round round, Micros length, absl::TimeZone zone) {
  const auto offset_in = [&](Round one) { return offset_at(zone, timeline.start_of(one)); };
  const Micros offset = offset_in(round);
  const auto is_in_step = [&](Round one) { return (offset_in(one) - offset) % length == 0; };
  RoundRange window = timeline.window_of(round, length, -offset);
  if (window.empty()) return window;
  if (!is_in_step(window.first))
    window.first =
        *std::ranges::partition_point(std::views::iota(window.first, round), std::not_fn(is_in_step));
  if (!is_in_step(window.end - 1))
    window.end = *std::ranges::partition_point(std::views::iota(round, window.end), is_in_step);
  return window;
}

}  // namespace

RoundRange Calendar::window_of(const Timeline& timeline, Round round, Micros length) const {
  const Micros time = timeline.start_of(round);
  if (months != 0 && time <= never / 2) return months_around(timeline, time, months, zone);
  const Micros phase = counts_from_monday && length > hour ? first_monday : 0;
  if (zone == absl::UTCTimeZone()) return timeline.window_of(round, length, phase);
  // Short windows keep their length, so the hour that comes twice is two windows.
  if (length <= hour) return short_window_of(timeline, round, length, zone);
  if (time > never / 2) return timeline.window_of(round, length, phase);

  const Micros local_time = time + offset_at(zone, time);
  Micros opens = local_time - ((local_time - phase) % length + length) % length;
  // The clocks may have been in the next window already, and gone back.
  while (unix_time_of(zone, opens + length) <= time) opens += length;
  return {std::min(round, timeline.first_round_at(unix_time_of(zone, opens))),
          timeline.first_round_at(unix_time_of(zone, opens + length))};
}

Micros grain_of_offsets(absl::TimeZone zone, const Timeline& timeline) {
  const auto offset_after = [&](Micros time) {
    return zone.At(absl::FromUnixMicros(timeline.origin_unix + time)).offset;
  };
  return std::gcd(offset_after(0), offset_after(second * 183 * 86400)) * second;
}

}  // namespace grove
