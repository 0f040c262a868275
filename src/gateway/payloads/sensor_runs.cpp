#include "gateway/payloads/sensor_runs.h"

#include <ranges>
#include <utility>

#include "gateway/payloads/batch.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_slots_per_offer = 8;

}  // namespace

SensorRuns::SensorRuns(const Batch& batch) {
  const std::span<const Batch::Offer> offers = batch.offers;
  if (offers.empty()) return;
  const auto [least, most] = std::ranges::minmax(offers | std::views::transform(&Batch::Offer::sensor));
  if (most - least > offers.size() * max_slots_per_offer) return;
  std::vector<std::uint32_t> cursors(most - least + 1);
  std::size_t run_count = 0;
  for (const Batch::Offer& offer : offers) run_count += cursors[offer.sensor - least]++ == 0 ? 1 : 0;
  if (run_count == offers.size()) return;

  places_.resize(offers.size());
  times_.resize(offers.size());
  steps_.resize(offers.size());
  runs_.reserve(run_count);
  for (std::uint32_t first = 0, sensor = least; sensor <= most; ++sensor) {
    const std::uint32_t count = std::exchange(cursors[sensor - least], first);
    if (count > 0)
      runs_.push_back({sensor, {&places_[first], count}, {&times_[first], count}, {&steps_[first], count}});
    first += count;
  }
  for (std::uint32_t place = 0; place < offers.size(); ++place)
    places_[cursors[offers[place].sensor - least]++] = place;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    times_[index] = offers[places_[index]].unix_time;
    steps_[index] = offers[places_[index]].value.steps;
  }
}

}  // namespace grove::gateway
