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
  const bool was_loaded = std::exchange(is_loaded_, measures.is_loaded);
  calm_time_ = measures.queue < full_queue ? calm_time_ + standing_time : 0;
  if (!is_loaded_) {
    rounds_ = std::min(window_of(roomy_window), largest);
  } else {
    if (!was_loaded) rounds_ = std::max(window_of(roomy_window), tempo.window_rounds / 2.0);
    const Micros error = std::max(target_queue - measures.queue, -2 * target_queue);
    double step = window_gain * rounds_in(static_cast<double>(error));
    if (calm_time_ >= tempo.window_time() / 2) step = std::max(step, window_growth * rounds_);
    // The rate dips while the floor waits for a straggler, and leaps when sources skip rounds.
    const double least = std::min(window_of(shortest_window), (1 + window_growth) * rounds_);
    if (step > 0 && measures.queue >= full_queue && rounds_ >= window_of(longest_window)) step = 0;
    rounds_ = std::min(std::max(rounds_ + step, least), largest);
  }
  can_grow_ = rounds_ < largest;
}

std::uint32_t CreditWindow::rounds(const Tempo& tempo, std::uint32_t most_rounds) const {
  const std::uint32_t least =
      is_loaded_ ? std::min(tempo.window_rounds, min_window_rounds) : tempo.window_rounds;
  return std::max(least, std::min(static_cast<std::uint32_t>(rounds_), most_rounds));
}

}  // namespace grove
