#include "results/pace.h"

#include <algorithm>
#include <utility>

#include "base/cancellation.h"

namespace grove {
namespace {

// A reader's first turns are short, since nobody knows yet whether it is a long one.
constexpr std::chrono::milliseconds first_turn{1};
constexpr std::chrono::milliseconds keep_alive_interval{100};
// A reader lets others pass for as long as it has worked, so short queries stay quick. This keeps it moving.
constexpr std::chrono::milliseconds max_handicap{50};
// So much rest makes up for a unit of work.
constexpr int rest_per_work = 16;

}  // namespace

void Pace::step() {
  throw_if_cancelled(cancellation_);
  keep_alive_();
  const Clock::time_point now = Clock::now();
  if (has_turn_ && now - since_ < std::clamp<Clock::duration>(used_, first_turn, Turns::longest)) return;
  // So a stream that mostly waits for new rounds stays a short reader, and one that exports does not.
  if (!has_turn_) used_ -= std::min(used_, (now - since_) / rest_per_work);
  rest();
  const Clock::time_point rank = now + std::min<Clock::duration>(used_, max_handicap);
  while (!turns_.take(rank, keep_alive_interval, /*is_long=*/used_ >= Turns::longest)) {
    throw_if_cancelled(cancellation_);
    keep_alive_();
  }
  has_turn_ = true;
  since_ = Clock::now();
}

void Pace::rest() {
  if (!std::exchange(has_turn_, false)) return;
  const Clock::time_point now = Clock::now();
  used_ += now - std::exchange(since_, now);
  turns_.give_back();
}

}  // namespace grove
