#include "upgrade/former_owners.h"

#include <ranges>

namespace grove::upgrade {
namespace {

// The version of the first change of a tag that 0.9.0 recorded.
std::optional<std::uint32_t> first_recorded_change(const format_9::Replay& state) {
  Bytes stored;
  ByteWriter out(stored);
  state.tags.save(out);
  ByteReader in(stored);
  std::optional<std::uint32_t> first;
  for (std::size_t left = in.count(); left > 0; --left) {
    in.text();
    for (const auto& change : decoded<std::vector<format_9::TagHistory::Change>>(in))
      first = std::min(first.value_or(change.version), change.version);
  }
  return first;
}

// Only 0.9.0 measured the senders' pace, and it keeps the round and the time at which it last began to. No
// edit before then took effect after the round that this returns.
Round round_of_measurement(const format_9::SendersPace& pace, RoundClock clock) {
  const auto [round, unix_time] = std::pair(std::get<0>(pace.fields()), std::get<1>(pace.fields()));
  return unix_time == 0 ? no_round : std::max(round, clock.round_at(unix_time) + 1);
}

// Releases before 0.9.0 kept no former tags, and 0.9.0 did not note whether it had converted a log. So each
// edit may have changed tags unrecorded, unless something proves that 0.9.0 applied it or an earlier one.
Round first_round_of_known_tags(const format_9::Replay& state, const format_9::SendersPace& pace,
                                std::uint32_t version_at_log_start) {
  std::uint32_t last_unproven = std::min(state.campus()->version, version_at_log_start);
  if (const auto recorded = first_recorded_change(state))
    last_unproven = std::min(last_unproven, *recorded - 1);
  const Round measured = round_of_measurement(pace, state.clock());
  while (last_unproven > 1 && state.ledger.effective_round(last_unproven) > measured) --last_unproven;
  return state.ledger.effective_round(last_unproven);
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

void write_unknown_owners(ByteWriter& out, const format_9::Replay& state, const format_9::SendersPace& pace,
                          std::uint32_t version_at_log_start) {
  const RoundSet none;
  const Round recorded_from = first_round_of_known_tags(state, pace, version_at_log_start);
  const bool was_restored = !state.forks.empty();
  encode_all(out, none, RoundSet({0, recorded_from}), was_restored);
  if (!was_restored) return;
  const bool is_open =
      std::ranges::any_of(std::views::values(state.tokens.by_name()), &format_9::LimitedToken::is_suspended);
  constexpr bool is_alone = false;
  encode_all(out, rounds_of_restores(state), none, std::vector<Round>(), is_open, is_alone);
}

}  // namespace grove::upgrade
