#include "protocol/collector/credit_window.h"

#include <algorithm>
#include <utility>

#include "protocol/tuning.h"

namespace grove {

void CreditWindow::adjust(const Measures& measures, const Tempo& tempo) {
  const auto rounds_in = [&](double time) { return measures.rounds_per_s * time / second; };
  const auto window_of = [&](double share) {
    return rounds_in(share * static_cast<double>(tempo.window_time()) +
                     static_cast<double>(window_per_lag * measures.lag));
  };
  const double largest = most_window_gain * tempo.window_rounds;
  const double roomy = std::clamp<double>(window_of(roomy_window), tempo.window_rounds, largest);
  const bool was_loaded = std::exchange(is_loaded_, measures.is_loaded);
  calm_ = measures.queue < target_queue ? calm_ + 1 : 0;
  if (!is_loaded_) {
    rounds_ = roomy;
  } else {
    if (!was_loaded) rounds_ = std::max(window_of(roomy_window), tempo.window_rounds / 2.0);
    const Micros error = std::max(target_queue - measures.queue, -2 * target_queue);
    double step = window_gain * rounds_in(static_cast<double>(error));
    if (calm_ >= calm_adjustments) step = std::max(step, window_growth * rounds_);
    // The rate dips while the floor waits for a straggler, and that must not take the window with it.
    const double most = std::max({rounds_, roomy, window_of(longest_window)});
    rounds_ = std::min(std::clamp(rounds_ + step, window_of(shortest_window), most), largest);
  }
  is_tight_ = rounds_ < roomy;
}

std::uint32_t CreditWindow::rounds(const Tempo& tempo, std::uint32_t most_rounds) const {
  const std::uint32_t least =
      is_loaded_ ? std::min(tempo.window_rounds, min_window_rounds) : tempo.window_rounds;
  return std::max(least, std::min(static_cast<std::uint32_t>(rounds_), most_rounds));
}

}  // namespace grove
