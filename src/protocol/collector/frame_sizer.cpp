#include "protocol/collector/frame_sizer.h"

#include <algorithm>
#include <bit>

#include "protocol/tuning.h"

namespace grove {
namespace {

double rounds_in(Micros time, double rounds_per_s) {
  return rounds_per_s * static_cast<double>(time) / second;
}

Micros cost_of_frame(std::size_t nodes) { return static_cast<Micros>(nodes) * frame_cost_per_node; }

// Each change of the stride moves rounds between trees, so one that is roughly right stays.
bool is_roughly(double in_use, double wanted) { return wanted >= 0.7 * in_use && wanted < 2 * in_use; }

Framing prompt_framing(const FrameSizer::Measures& measures) {
  const Micros least = measures.is_crowd ? crowd_frame_gap : measures.is_loaded ? longest_batch_interval : 0;
  const Micros gap = std::clamp(frame_per_lag * measures.lag, least, longest_frame_gap);
  const double rounds =
      std::min(rounds_in(gap, measures.rounds_per_s), static_cast<double>(measures.window) / out_of_step);
  const std::uint32_t stride = std::bit_floor(static_cast<std::uint32_t>(rounds));
  if (stride <= 1 || gap <= shortest_batch_interval) return {};
  // Sources are told of each change, so the time is rough.
  return {stride, std::bit_ceil(static_cast<std::uint32_t>(gap / millisecond))};
}

}  // namespace

bool FrameSizer::gains_by_convoys(std::size_t nodes) { return cost_of_frame(nodes) >= shortest_convoy_gap; }

// Long frames raise the rate, which makes the same time hold more rounds. So the stride climbs from wherever
// it starts, until something other than waking nodes is the limit.
Framing FrameSizer::convoy(const Measures& measures, std::uint32_t least_stride) const {
  const double rate = measures.peak_rounds_per_s;
  const double useful = rounds_in(std::min(cost_of_frame(measures.nodes), longest_convoy_gap), rate);
  const double needed =
      std::max(rounds_in(convoy_gap_per_lag * measures.lag, rate), useful / short_convoys_per_long);
  const double wanted = std::max<double>(std::min(useful, needed), least_stride);
  const double rounds = framing_.is_convoy && is_roughly(framing_.stride, wanted) ? framing_.stride : wanted;
  const std::uint32_t most = measures.most_window / least_convoys_per_window;
  const std::uint32_t stride = std::bit_floor(static_cast<std::uint32_t>(std::min<double>(rounds, most)));
  if (stride <= 1) return {};
  // With time to spare, since a frame that lingers out is sent in two.
  const double linger_ms = 1.5 * stride * 1000 / rate;
  return {stride, static_cast<std::uint32_t>(linger_ms) + 1, true};
}

std::uint32_t FrameSizer::least_window(std::uint32_t most_window) const {
  return framing_.is_convoy ? std::min(convoys_per_window * framing_.stride, most_window) : 0;
}

void FrameSizer::adjust(const Measures& measures, Micros now) {
  // The sign comes with the frames, and so may be missing between two.
  if (measures.wants_credit) convoy_until_ = now + 2 * (standing_time + framing_.quiet_time());
  const bool is_held_back = measures.is_loaded && now < convoy_until_;
  const Framing prompt = prompt_framing(measures);
  const bool steps = is_held_back && !measures.is_crowd && gains_by_convoys(measures.nodes);
  framing_ = steps ? convoy(measures, prompt.stride) : prompt;
}

}  // namespace grove
