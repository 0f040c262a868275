#include "gateway/payloads/sensor_runs.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "gateway/payloads/batch.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_slots_per_offer = 8;

// Each sensor's places stay in their order.
std::vector<std::uint32_t> places_by_sensor(std::span<const Batch::Offer> offers) {
  std::vector<std::uint32_t> places(offers.size());
  std::iota(places.begin(), places.end(), 0);
  if (std::ranges::is_sorted(offers, {}, &Batch::Offer::sensor)) return places;
  const auto [least, most] = std::ranges::minmax(offers | std::views::transform(&Batch::Offer::sensor));
  if (most - least > offers.size() * max_slots_per_offer) {
    std::ranges::sort(places, {},
                      [&](std::uint32_t place) { return std::pair(offers[place].sensor, place); });
    return places;
  }
  std::vector<std::uint32_t> cursors(most - least + 1);
  for (const Batch::Offer& offer : offers) ++cursors[offer.sensor - least];
  std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), std::uint32_t{0});
  for (std::uint32_t place = 0; place < offers.size(); ++place)
    places[cursors[offers[place].sensor - least]++] = place;
  return places;
}

}  // namespace

SensorRuns::SensorRuns(const Batch& batch) {
  const std::span<const Batch::Offer> offers = batch.offers;
  const auto is_refused = [](const Batch::Offer& offer) { return offer.value.refusal.has_value(); };
  if (offers.size() < 2 || std::ranges::any_of(offers, is_refused)) return;
  places_ = places_by_sensor(offers);
  times_.resize(offers.size());
  steps_.resize(offers.size());
  const auto sensor_at = [&](std::size_t index) { return offers[places_[index]].sensor; };
  runs_.reserve(std::min<std::size_t>(offers.size(), sensor_at(offers.size() - 1) - sensor_at(0) + 1));
  for (std::size_t first = 0, end = 0; first < offers.size(); first = end) {
    const Slot sensor = sensor_at(first);
    for (; end < offers.size() && sensor_at(end) == sensor; ++end) {
      times_[end] = offers[places_[end]].unix_time;
      steps_[end] = offers[places_[end]].value.steps;
    }
    const std::size_t count = end - first;
    runs_.push_back({sensor, {&places_[first], count}, {&times_[first], count}, {&steps_[first], count}});
  }
}

}  // namespace grove::gateway
