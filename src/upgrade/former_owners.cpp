#include "upgrade/former_owners.h"

#include <ranges>

namespace grove::upgrade {
namespace {

// The last version that may have been made without a record of the tags that it overwrote. 0.9.0 did not note
// which version it converted, but that lies before the first change that it recorded.
std::uint32_t last_unrecorded_version(const format_9::Replay& state) {
  Bytes stored;
  ByteWriter out(stored);
  state.tags.save(out);
  ByteReader in(stored);
  std::uint32_t last = state.campus()->version;
  for (std::size_t left = in.count(); left > 0; --left) {
    in.text();
    for (const auto& change : decoded<std::vector<format_9::TagHistory::Change>>(in))
      last = std::min(last, change.version - 1);
  }
  return last;
}

// 0.9.0 noted where its restores began, but not what they knew of the lost log, nor when tokens were resumed.
// A history is named by the second in which it began.
RoundRange rounds_of_restores(const format_9::Replay& state) {
  const Round first = state.forks.front().final_below;
  const auto began = static_cast<Micros>(std::min<HistoryId>(state.ledger.roll_call().history(), UINT32_MAX));
  return {first, std::max({first, state.clock().round_at((began + 1) * second) + 1,
                           state.ledger.effective_round(state.campus()->version)})};
}

}  // namespace

void write_unknown_owners(ByteWriter& out, const format_9::Replay& state, bool is_older) {
  const RoundSet none;
  const Round recorded_from = is_older ? state.ledger.effective_round(last_unrecorded_version(state)) : 0;
  const bool was_restored = !state.forks.empty();
  encode_all(out, none, RoundSet({0, recorded_from}), was_restored);
  if (!was_restored) return;
  const bool is_open =
      std::ranges::any_of(std::views::values(state.tokens.by_name()), &format_9::LimitedToken::is_suspended);
  constexpr bool is_alone = false;
  encode_all(out, rounds_of_restores(state), none, std::vector<Round>(), is_open, is_alone);
}

}  // namespace grove::upgrade
