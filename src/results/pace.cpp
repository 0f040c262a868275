#include "results/pace.h"

#include <algorithm>
#include <utility>

#include "base/cancellation.h"

namespace grove {
namespace {

constexpr std::chrono::milliseconds turn_length{5};
constexpr std::chrono::milliseconds keep_alive_interval{100};
// A reader lets others pass for as long as it has worked, so short queries stay quick. This keeps it moving.
constexpr std::chrono::milliseconds max_handicap{50};

}  // namespace

void Pace::step() {
  throw_if_cancelled(cancellation_);
  keep_alive_();
  if (has_turn_ && Clock::now() - turn_began_ < turn_length) return;
  rest();
  const Clock::time_point rank = Clock::now() + std::min<Clock::duration>(used_, max_handicap);
  while (!turns_.take(rank, keep_alive_interval)) {
    throw_if_cancelled(cancellation_);
    keep_alive_();
  }
  has_turn_ = true;
  turn_began_ = Clock::now();
}

void Pace::rest() {
  if (!std::exchange(has_turn_, false)) return;
  used_ += Clock::now() - turn_began_;
  turns_.give_back();
}

}  // namespace grove
