#include "clients/gateway/spool/lease_holds.h"

#include "base/assert.h"

namespace grove::gateway {
namespace {

// Keeps the note well within a relay's limit on a frame.
constexpr std::size_t max_bequeathed = 25'000;
// Each takes about 16 bytes with its repeats. It covers the default lateness for 50 reports a second.
constexpr std::size_t max_bequeathed_reports = 16'384;
// 0.3.0 began with the number of values, which was never this high.
constexpr std::size_t timelines_follow = max_bequeathed + 1;

// The most for each sensor that keep the sum of all within the limit.
std::size_t fair_share(const Holds& holds, std::size_t (HoldTimeline::*size)() const) {
  std::vector<std::size_t> sizes;
  for (const auto& [sensor, timeline] : holds) sizes.push_back((timeline.*size)());
  std::ranges::sort(sizes, std::greater());
  for (std::size_t left = max_bequeathed_reports; !sizes.empty(); left -= sizes.back(), sizes.pop_back()) {
    if (sizes.back() > left / sizes.size()) return std::max<std::size_t>(1, left / sizes.size());
  }
  return max_bequeathed_reports;
}

}  // namespace

void encode(ByteWriter& out, const HoldBequest& bequest) {
  out.number(timelines_follow);
  out.number(bequest.holds.size());
  for (const auto& [sensor, timeline] : bequest.holds) {
    encode(out, sensor);
    encode(out, timeline);
  }
}

void decode(ByteReader& in, HoldBequest& bequest) {
  bequest.holds.clear();
  const auto first = in.number<std::size_t>(timelines_follow);
  for (std::size_t left = first == timelines_follow ? in.count() : first; left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    bequest.holds[sensor] =
        first == timelines_follow ? decoded<HoldTimeline>(in) : HoldTimeline(decoded<HeldValue>(in));
  }
}

std::map<SensorId, Round> LeaseHolds::bequeathed_from() const {
  const std::size_t reports = fair_share(values_, &HoldTimeline::size);
  const std::size_t faults = fair_share(values_, &HoldTimeline::fault_count);
  std::map<SensorId, Round> rounds;
  // If there are too many, those that are still held go first.
  for (const bool is_held : {true, false}) {
    for (const auto& [sensor, timeline] : values_) {
      if ((timeline.next_repeat() != no_round) != is_held || rounds.size() == max_bequeathed) continue;
      // No bad value may close a round that the present value has yet to fill.
      rounds[sensor] = std::max(timeline.start_of_last(reports),
                                std::min(timeline.start_of_last_faults(faults), timeline.next_repeat()));
    }
  }
  return rounds;
}

HoldBequest LeaseHolds::bequest() const {
  const std::size_t faults = fair_share(values_, &HoldTimeline::fault_count);
  HoldBequest left;
  for (const auto& [sensor, round] : bequeathed_from())
    left.holds.emplace(sensor, values_.at(sensor)).first->second.keep_from(round, faults);
  return left;
}

void LeaseHolds::keep_only(const std::vector<SensorId>& sensors) {
  GROVE_ASSERT(waiting_reports_ == 0);
  const auto is_gone = [&](const auto& entry) { return !std::ranges::binary_search(sensors, entry.first); };
  std::erase_if(values_, is_gone);
  std::erase_if(format_2_values_, is_gone);
}

}  // namespace grove::gateway
