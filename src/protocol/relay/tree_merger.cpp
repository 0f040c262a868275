#include "protocol/relay/tree_merger.h"

#include <algorithm>
#include <ranges>

namespace grove {

TreeMerger::TreeMerger(const TreeRole& role, const Tempo& tempo)
    : tempo_(tempo),
      light_hold_(role.hold_ms * millisecond),
      height_(role.height),
      pending_(tempo.block_rounds) {}

std::vector<TreeMerger::Input>::iterator TreeMerger::place_of(InputId input) {
  return std::ranges::lower_bound(inputs_, input, {}, &Input::id);
}

bool TreeMerger::has_input(InputId input) const {
  return std::ranges::binary_search(inputs_, input, {}, &Input::id);
}

void TreeMerger::set_mark(InputId input, Round mark, Round floor) {
  auto place = place_of(input);
  if (place == inputs_.end() || place->id != input) place = inputs_.insert(place, {input});
  // Under load a straggler's own partials cost more than the wait, so any sign of life is enough.
  const bool loaded = std::max(pending_.end_round(), taken_end_) > floor + tempo_.window_rounds / 4;
  if (mark >= taken_end_ || (loaded && mark > place->mark)) place->excused = false;
  place->mark = mark;
}

void TreeMerger::remove_input(InputId input) {
  if (has_input(input)) inputs_.erase(place_of(input));
}

void TreeMerger::add(const Partial& partial, Receipt receipt, Micros now) {
  pending_.add(partial);
  place_of(receipt.input)->held.push({partial.rounds.end, receipt.value});
  if (arrivals_.empty() || arrivals_.back().end < partial.rounds.end)
    arrivals_.push({partial.rounds.end, now});
}

// A backlog means that links are full, and that rounds would wait anyway: so hold for longer than the backlog
// takes to drain. Holds grow with height, so that the relay nearest to a straggler gives up first.
Micros TreeMerger::hold_time(Round floor) const {
  const auto backlog_rounds = static_cast<Micros>(std::min<Round>(backlog(floor), tempo_.window_rounds));
  const Micros drain_time = tempo_.window_ms * millisecond * backlog_rounds / tempo_.window_rounds;
  return light_hold_ + drain_time * (30 + std::min<Micros>(height_, 30)) / 20;
}

// An input below the floor is catching up on its own, and nobody waits for it or for rounds that old.
void TreeMerger::find_awaited(Round floor) {
  awaited_ = no_round;
  for (const Input& input : inputs_) {
    if (!input.excused && input.mark >= floor) awaited_ = std::min(awaited_, input.mark);
  }
  while (!arrivals_.empty() && arrivals_.front().end <= awaited_) arrivals_.pop();
}

Micros TreeMerger::decide(Round floor, bool short_of_memory, Micros now) {
  if (pending_.empty()) arrivals_.clear();
  for (find_awaited(floor); pending_.end_round() > awaited_; find_awaited(floor)) {
    // Credit keeps sources that move together within a window. Waiting for any others would delay their
    // acks, which queue behind ours, and so keep them from ever catching up.
    if (pending_.end_round() > awaited_ + tempo_.window_rounds) {
      for (Input& input : inputs_) input.excused |= input.mark + tempo_.window_rounds < pending_.end_round();
      continue;
    }
    // A mark went back, so rounds that were ready wait again.
    if (arrivals_.empty()) arrivals_.push({pending_.end_round(), now});
    const Micros deadline = arrivals_.front().time + hold_time(floor);
    if (now < deadline && !short_of_memory) return deadline;
    for (Input& input : inputs_) input.excused |= input.mark < arrivals_.front().end;
  }
  return never;
}

std::optional<InputId> TreeMerger::likely_last_input() {
  if (pending_.empty() || pending_.end_round() - 1 != awaited_) return std::nullopt;
  const auto is_awaited = [&](const Input& input) { return !input.excused && input.mark == awaited_; };
  if (const auto known = place_of(last_input_); known != inputs_.end() && is_awaited(*known))
    return known->id;
  return last_input_ = std::ranges::find_if(std::views::reverse(inputs_), is_awaited)->id;
}

bool TreeMerger::take(std::size_t max_bytes, Partial& partial) {
  if (!pending_.take(awaited_, max_bytes, partial)) return false;
  ++taken_;
  taken_end_ = std::max(taken_end_, partial.rounds.end);
  // Rounds leave oldest first, so nothing before this partial's end is held any more.
  for (Input& input : inputs_) {
    std::optional<std::uint64_t> receipt;
    for (; !input.held.empty() && input.held.front().end <= partial.rounds.end; input.held.pop()) {
      receipt = input.held.front().receipt;
    }
    if (receipt) unacked_.push({taken_, {input.id, *receipt}});
  }
  return true;
}

}  // namespace grove
