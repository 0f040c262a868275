#include "clients/send/bunching.h"

#include <algorithm>
#include <cmath>

namespace grove::send {
namespace {

constexpr Micros max_jitter = 90 * 60 * second;
constexpr double deviations_beyond_chance = 3;

}  // namespace

Micros jitter_of(Micros step) { return std::min(step / 4, std::clamp(step / 20, 5 * second, max_jitter)); }

Micros phase_of(Micros time, Micros origin, Micros step) { return ((time - origin) % step + step) % step; }

void Bunching::add(Micros time) {
  const Micros jitter = jitter_of(interval_);
  const Micros phase = phase_of(time, origin_, interval_);
  ++all_;
  if (std::min(phase + 1, interval_ - phase) <= std::min(jitter, interval_ / 10)) ++punctual_;
  if (phase < jitter) {
    ++prompt_;
  } else if (phase >= interval_ - jitter) {
    ++early_;
  } else if (phase >= interval_ - 2 * jitter) {
    ++earlier_;
  }
}

Micros Bunching::leeway(bool whole) const {
  if (early_ == 0 || 2 * earlier_ > early_ || (on_deployment_clock_ && prompt_ == 0)) return 0;
  const Micros jitter = jitter_of(interval_);
  // A stream cannot wait for proof, and a logger is far likelier than chance to have started so.
  if (!whole && punctual_ == all_) return jitter;
  const double chance = 2 * static_cast<double>(jitter) / static_cast<double>(interval_);
  const double expected = chance * static_cast<double>(all_);
  const std::size_t near = prompt_ + early_;
  const bool is_beyond_chance =
      static_cast<double>(near) > expected + deviations_beyond_chance * std::sqrt(expected * (1 - chance));
  return is_beyond_chance || (whole && near == all_ && near > 1) ? jitter : 0;
}

}  // namespace grove::send
