#include "protocol/relay/lane.h"

#include <bit>

namespace grove {
namespace {

// A table of sums with more cells than this would not stay in a processor's cache.
constexpr std::size_t most_table_cells = 1 << 17;

}  // namespace

void Lane::add(const Partial& partial, std::uint32_t receipt, std::uint32_t block_rounds) {
  most_series_ = std::max({most_series_, pending_.series_count(), partial.cover->series.size()});
  const std::size_t table_rounds =
      std::max<std::size_t>(std::bit_floor(most_table_cells / most_series_), convoy_partial_rounds);
  block_rounds = static_cast<std::uint32_t>(std::min<std::size_t>(block_rounds, table_rounds));
  if (pending_.empty() && block_rounds != block_rounds_)
    pending_ = PendingRounds(block_rounds_ = block_rounds);
  held_.push({partial.rounds, receipt});
  for (RoundRange part{0, partial.rounds.first}; part.end < partial.rounds.end;) {
    part = {part.end, std::min(partial.rounds.end, part.end - part.end % block_rounds_ + block_rounds_)};
    if (part == partial.rounds) return pending_.add(partial);
    pending_.add(slice(partial, part));
  }
}

// Rounds leave oldest first, and with all that is held of them.
bool Lane::take(Round end, std::size_t max_bytes, Outgoing& outgoing) {
  if (!pending_.take(end, max_bytes, outgoing.partial)) {
    for (; !held_.empty(); held_.pop()) outgoing.shares.push_back({held_.top().receipt, held_.top().rounds});
    pending_ = PendingRounds(block_rounds_);
    return false;
  }
  const Round taken_end = outgoing.partial.rounds.end;
  while (!held_.empty() && held_.top().rounds.first < taken_end) {
    const auto [rounds, receipt] = held_.top();
    held_.pop();
    outgoing.shares.push_back({receipt, {rounds.first, std::min(rounds.end, taken_end)}});
    if (rounds.end > taken_end) held_.push({{taken_end, rounds.end}, receipt});
  }
  return true;
}

void LoneLane::add(Partial partial, std::uint32_t receipt) {
  size_bytes_ += partial.size_bytes();
  const Round first = partial.rounds.first;
  waiting_.push_back({std::move(partial), receipt, first});
}

void LoneLane::take(std::size_t max_bytes, Outgoing& outgoing) {
  auto& [partial, receipt, next] = waiting_.front();
  const Round fitting = max_bytes * partial.round_count() / partial.size_bytes() + 1;
  const RoundRange rounds{next, std::min(partial.rounds.end, next + fitting)};
  outgoing.partial = slice(partial, rounds);
  outgoing.shares.push_back({receipt, rounds});
  next = rounds.end;
  if (next < partial.rounds.end) return;
  size_bytes_ -= partial.size_bytes();
  waiting_.pop_front();
}

}  // namespace grove
