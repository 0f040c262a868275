#include "lab/bench/sample_picker.h"

#include <algorithm>

namespace grove::bench {
namespace {

constexpr double most_rounds = 4;

}  // namespace

SamplePicker::SamplePicker(std::size_t series, const check::RunTerms& terms)
    : rounds_(static_cast<Round>(std::clamp(max_rows_per_s / series, 1.0, most_rounds))),
      gap_(static_cast<Micros>(
          rounds_ * series * std::max(second / max_rows_per_s, (terms.warm_up + terms.measured) / max_rows))),
      seed_(terms.seed) {}

// The oldest open rounds wait for something, which is when counts can go wrong. They stay the same while a
// site is away, so every other sample is from anywhere.
RoundRange SamplePicker::pick(RoundRange open, Micros now) {
  if (open.end <= open.first || now < next_at_) return {};
  next_at_ = now + gap_;
  const Round first = open.first + (++picks_ % 2 == 0 ? check::random_at(seed_, picks_) % open.size() : 0);
  return {first, first + rounds_};
}

}  // namespace grove::bench
