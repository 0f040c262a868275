#include "protocol/relay/lane.h"

namespace grove {

void Lane::add(const Partial& partial, std::uint32_t receipt, std::uint32_t block_rounds) {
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
  if (!pending_.take(end, max_bytes, outgoing.partial)) return false;
  const Round taken_end = outgoing.partial.rounds.end;
  while (!held_.empty() && held_.top().rounds.first < taken_end) {
    const auto [rounds, receipt] = held_.top();
    held_.pop();
    outgoing.shares.push_back(
        {receipt, static_cast<std::uint32_t>(std::min(rounds.end, taken_end) - rounds.first)});
    if (rounds.end > taken_end) held_.push({{taken_end, rounds.end}, receipt});
  }
  return true;
}

}  // namespace grove
