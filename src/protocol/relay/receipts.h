#pragma once

#include <variant>
#include <vector>

#include "base/assert.h"
#include "protocol/mesh/feedback.h"

namespace grove {

// A child link or an attached source.
using InputId = std::uint64_t;
// Inputs below this are links.
inline constexpr InputId first_source_input = InputId{1} << 32;

// Some of the rounds of one partial that came in.
struct Share {
  std::uint32_t receipt = 0;
  RoundRange rounds;
};

// One receipt for each partial that a relay has taken and the log has not. Merging and splitting spread a
// partial over several that go out, so a receipt counts down its rounds and falls due with the last.
class Receipts {
 public:
  struct FromSource {
    InputId source = 0;
    RoundRange rounds;
  };
  // A partial that is sent again stands for the shares that it had.
  using Owner = std::variant<std::monostate, Feedback::Origin, FromSource, std::vector<Share>>;

  std::uint32_t open(Owner owner, std::uint32_t rounds) {
    if (unused_.empty()) {
      unused_.push_back(static_cast<std::uint32_t>(receipts_.size()));
      receipts_.emplace_back();
    }
    const std::uint32_t id = unused_.back();
    unused_.pop_back();
    receipts_[id] = {std::move(owner), rounds};
    return id;
  }

  // All rounds of the shares but the `refused` are committed. For each receipt that falls due, it calls
  // answer(Feedback::Origin or FromSource, the receipt's refused rounds).
  template <class Answer>
  void settle(const std::vector<Share>& shares, const RoundSet& refused, const Answer& answer) {
    for (const Share& share : shares) {
      Receipt& receipt = receipts_[share.receipt];
      GROVE_ASSERT(share.rounds.size() <= receipt.rounds_left);
      receipt.rounds_left -= static_cast<std::uint32_t>(share.rounds.size());
      if (!refused.empty()) receipt.refused.add_all(intersection(RoundSet(share.rounds), refused));
      if (receipt.rounds_left > 0) continue;
      const Receipt due = std::exchange(receipt, {});
      unused_.push_back(share.receipt);
      if (const auto* origin = std::get_if<Feedback::Origin>(&due.owner)) answer(*origin, due.refused);
      if (const auto* source = std::get_if<FromSource>(&due.owner)) answer(*source, due.refused);
      if (const auto* earlier = std::get_if<std::vector<Share>>(&due.owner))
        settle(*earlier, due.refused, answer);
    }
  }

  std::size_t open_from(LinkId link) const {
    return static_cast<std::size_t>(std::ranges::count_if(receipts_, [&](const Receipt& receipt) {
      const auto* origin = std::get_if<Feedback::Origin>(&receipt.owner);
      return origin != nullptr && origin->link == link;
    }));
  }

 private:
  struct Receipt {
    Owner owner;
    std::uint32_t rounds_left = 0;
    RoundSet refused;
  };

  std::vector<Receipt> receipts_;
  std::vector<std::uint32_t> unused_;
};

}  // namespace grove
