#include "clients/send/bunching.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace grove::send {
namespace {

constexpr Micros max_jitter = 90 * 60 * second;
constexpr double deviations_beyond_chance = 3;
constexpr double max_chance_of_error = 0.001;
constexpr std::size_t times_that_show_scatter = 20;

}  // namespace

Micros jitter_of(Micros step) { return std::min(step / 4, std::clamp(step / 20, 5 * second, max_jitter)); }

Micros phase_of(Micros time, Micros origin, Micros step) { return ((time - origin) % step + step) % step; }

void Bunching::add(Micros time) {
  const Micros jitter = jitter_of(interval_);
  const Micros phase = phase_of(time, origin_, interval_);
  ++all_;
  const Micros distance = std::min(phase + 1, interval_ - phase);
  second_farthest_ = std::max(second_farthest_, std::min(farthest_, distance));
  farthest_ = std::max(farthest_, distance);
  if (phase < jitter) {
    ++prompt_;
  } else if (phase >= interval_ - jitter) {
    ++early_;
  } else if (phase >= interval_ - 2 * jitter) {
    ++earlier_;
  }
}

Micros Bunching::leeway() const {
  if (early_ == 0 || 2 * earlier_ > early_ || (on_deployment_clock_ && prompt_ == 0)) return 0;
  const Micros jitter = jitter_of(interval_);
  const double chance = 2 * static_cast<double>(jitter) / static_cast<double>(interval_);
  const double expected = chance * static_cast<double>(all_);
  const std::size_t near = prompt_ + early_;
  const bool is_beyond_chance =
      static_cast<double>(near) > expected + deviations_beyond_chance * std::sqrt(expected * (1 - chance));
  return is_beyond_chance || (near == all_ && near > 1) ? jitter : 0;
}

std::optional<Micros> Bunching::leeway_so_far() const {
  if (early_ == 0 || (on_deployment_clock_ && prompt_ == 0)) return 0;
  if (leeway() > 0 && log_chance_if_scattered() < std::log(max_chance_of_error)) return leeway();
  if (leeway() > 0 || prompt_ + early_ + times_that_show_scatter > all_) return std::nullopt;
  return 0;
}

// A logger's first row may be from when it was switched on.
bool Bunching::looks_punctual() const { return leeway() > 0 || prompt_ + early_ + 1 >= all_; }

// That all times, or all but one, lie so near a start, or by Chernoff's bound that so many lie within the
// jitter.
double Bunching::log_chance_if_scattered() const {
  const auto share_within = [&](Micros distance) {
    return 2 * static_cast<double>(distance) / static_cast<double>(interval_);
  };
  const auto all = static_cast<double>(all_);
  const auto near = static_cast<double>(prompt_ + early_);
  const auto term = [&](double count, double share) {
    return count == 0 ? 0 : count * std::log(share * all / count);
  };
  const double share = share_within(jitter_of(interval_));
  const double but_one = all_ > 2 ? std::log(all) + (all - 1) * std::log(share_within(second_farthest_)) : 0;
  const std::array chances = {all * std::log(share_within(farthest_)), but_one,
                              term(near, share) + term(all - near, 1 - share)};
  return std::ranges::min(chances) + std::log(chances.size());  // Any of them may come true.
}

}  // namespace grove::send
