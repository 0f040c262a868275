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

// A campus keeps every set of tags that a sensor's entry has had, so an unused one shows that an edit changed
// it.
bool has_unused_tags(const Campus& campus) {
  std::vector<bool> is_used(campus.tag_sets.size());
  for (const Sensor& sensor : campus.sensors) is_used[sensor.own_tags] = true;
  return std::ranges::count(is_used | std::views::drop(1), false) > 0;
}

// 0.9.0 did not note whether it had converted a log, nor at which version. That version lies before the first
// change that it recorded. So wherever tags have changed, the edits before that one may have changed some
// too.
Round first_round_of_known_tags(const format_9::Replay& state, bool is_older) {
  const std::optional<std::uint32_t> recorded = first_recorded_change(state);
  if (!is_older && !recorded && !has_unused_tags(*state.campus())) return 0;
  return state.ledger.effective_round(recorded ? *recorded - 1 : state.campus()->version);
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
  const Round recorded_from = first_round_of_known_tags(state, is_older);
  const bool was_restored = !state.forks.empty();
  encode_all(out, none, RoundSet({0, recorded_from}), was_restored);
  if (!was_restored) return;
  const bool is_open =
      std::ranges::any_of(std::views::values(state.tokens.by_name()), &format_9::LimitedToken::is_suspended);
  constexpr bool is_alone = false;
  encode_all(out, rounds_of_restores(state), none, std::vector<Round>(), is_open, is_alone);
}

}  // namespace grove::upgrade
