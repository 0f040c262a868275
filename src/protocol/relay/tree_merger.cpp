#include "protocol/relay/tree_merger.h"

#include <algorithm>
#include <ranges>

#include "model/moments/weighted_median.h"
#include "protocol/wire/readings.h"

namespace grove {

void TreeMerger::set_role(const TreeRole& role, const Tempo& tempo) {
  tempo_ = tempo;
  if (std::exchange(light_hold_, role.hold_ms * millisecond) == 0) usual_wait_ = light_hold_ / 2;
  height_ = role.height;
}

std::vector<TreeMerger::Input>::iterator TreeMerger::place_of(InputId input) {
  return std::ranges::lower_bound(inputs_, input, {}, &Input::id);
}

bool TreeMerger::has_input(InputId input) const {
  return std::ranges::binary_search(inputs_, input, {}, &Input::id);
}

void TreeMerger::set_mark(InputId input, Round mark, Round its_backlog) {
  auto place = place_of(input);
  if (place == inputs_.end() || place->id != input) place = inputs_.insert(place, {input, mark});
  // Under load a straggler's own partials cost more than the wait, so any sign of life is enough.
  if (mark >= taken_end_ || (is_loaded() && mark > place->mark)) place->excused = false;
  place->mark = mark;
  place->backlog = its_backlog;
}

void TreeMerger::allow_for_path(InputId child, Micros now) {
  Input& input = *place_of(child);
  if (!input.excused) return;
  const auto departures = departures_.items();
  const auto missed = std::ranges::lower_bound(departures, input.mark, {}, &Arrival::end);
  if (missed == departures.begin() || missed == departures.end() || now - missed->time > light_hold_ / 2)
    return;
  input.excused = false;
  note_wait(usual_wait_ + now - missed->time);
}

void TreeMerger::remove_input(InputId input) {
  if (has_input(input)) inputs_.erase(place_of(input));
}

// Of the inputs that are with the others.
template <class Value>
Round TreeMerger::median_by_sensors(Round floor, Value value_of) const {
  thread_local std::vector<WeightedRound> values;
  values.clear();
  for (const Input& input : inputs_) {
    if (input.mark >= floor && input.mark < no_round) values.push_back({value_of(input), input.sensors});
  }
  return weighted_median(values);
}

// Under load everybody runs as far ahead as credit allows, and only links tell them apart.
bool TreeMerger::is_far_ahead(Round round, const Credit& credit) const {
  const Round lead = tempo_.window_rounds / 8;
  return !is_loaded() && round > std::max(std::min(awaited_, taken_end_), credit.front()) + lead &&
         inputs_.size() > 1 &&
         round > median_by_sensors(credit.floor, [](const Input& input) { return input.mark; }) + lead;
}

// A child cannot know that its link held these back. Being the oldest, they would go before all live rounds.
bool TreeMerger::is_long_overtaken(const Input& sender, Round end) const {
  return sender.excused && !is_loaded() && end + tempo_.window_rounds / 8 < taken_end_;
}

void TreeMerger::add(const Partial& partial, bool aside, InputId input, std::uint32_t receipt,
                     const Credit& credit, Micros now) {
  if (!aside && has_input(input)) {
    Input& sender = *place_of(input);
    sender.sensors = std::max(sender.sensors - sender.sensors / 16, partial.cover->sensors.size());
    sender.sent_end = std::max(sender.sent_end, partial.rounds.end);
    sender.mark = std::max(sender.mark, partial.rounds.first);
    aside = is_far_ahead(partial.rounds.first, credit) || is_long_overtaken(sender, partial.rounds.end);
  }
  (aside ? aside_ : main_).add(partial, receipt, tempo_.block_rounds);
  if (!aside && (arrivals_.empty() || arrivals_.back().end < partial.rounds.end))
    arrivals_.push({partial.rounds.end, now});
}

void TreeMerger::measure_backlog(const Credit& credit, Micros now) {
  if (now < next_measure_) return;
  next_measure_ = now + shortest_batch_interval;
  backlog_ = median_by_sensors(credit.floor, [&](const Input& input) {
    return std::min<Round>(std::max(input.backlog, input.sent_end - std::min(input.sent_end, credit.front())),
                           tempo_.window_rounds);
  });
}

// A backlog means that links are full, and that rounds would wait anyway: so hold for longer than the backlog
// takes to drain. Holds grow with height, so that the relay nearest to a straggler gives up first.
Micros TreeMerger::hold_time() const {
  const Micros drain_time = tempo_.window_time() * static_cast<Micros>(backlog_) / tempo_.window_rounds;
  const Micros longest = light_hold_ + drain_time * (30 + std::min<Micros>(height_, 30)) / 20;
  // The plan allows for whole packets on every link. While links have room, what inputs really take is known.
  return is_loaded() ? longest : std::min(longest, 2 * usual_wait_ + edge_hold + height_ * hold_per_hop);
}

// An input below the floor is catching up on its own, and nobody waits for it or for rounds that old.
void TreeMerger::find_awaited(Round floor) {
  awaited_ = no_round;
  for (const Input& input : inputs_) {
    if (!input.excused && input.mark >= floor) awaited_ = std::min(awaited_, input.mark);
  }
  while (!arrivals_.empty() && arrivals_.front().end <= awaited_) arrivals_.pop();
}

Micros TreeMerger::decide(const Credit& credit, bool short_of_memory, Micros now) {
  const PendingRounds& pending = main_.pending();
  if (pending.empty()) arrivals_.clear();
  if (!empty()) measure_backlog(credit, now);
  const Arrival oldest = arrivals_.empty() ? Arrival{no_round} : arrivals_.front();
  find_awaited(credit.floor);
  if (oldest.end < no_round && oldest.end <= awaited_) note_wait(std::min(now - oldest.time, hold_time()));
  for (; pending.end_round() > awaited_; find_awaited(credit.floor)) {
    // Credit keeps sources that move together within a window, so any others are not worth waiting for.
    if (pending.end_round() > awaited_ + tempo_.window_rounds) {
      for (Input& input : inputs_) input.excused |= input.mark + tempo_.window_rounds < pending.end_round();
      continue;
    }
    // A mark went back, so rounds that were ready wait again.
    if (arrivals_.empty()) arrivals_.push({pending.end_round(), now});
    const Micros deadline = arrivals_.front().time + hold_time();
    if (now < deadline && !short_of_memory) return deadline;
    for (Input& input : inputs_) input.excused |= input.mark < arrivals_.front().end;
  }
  return never;
}

std::optional<InputId> TreeMerger::likely_last_input() {
  if (main_.pending().empty() || main_.pending().end_round() - 1 != awaited_) return std::nullopt;
  const auto is_awaited = [&](const Input& input) { return !input.excused && input.mark == awaited_; };
  if (const auto known = place_of(last_input_); known != inputs_.end() && is_awaited(*known))
    return known->id;
  return last_input_ = std::ranges::find_if(std::views::reverse(inputs_), is_awaited)->id;
}

Round TreeMerger::ready_round(bool aside) const {
  const Round first = (aside ? aside_ : main_).pending().first_round();
  return aside || first < awaited_ ? first : no_round;
}

bool TreeMerger::take(std::size_t max_bytes, Outgoing& outgoing, Micros now) {
  GROVE_ASSERT(ready_round(outgoing.route.aside) != no_round);
  if (outgoing.route.aside) return aside_.take(no_round, max_bytes, outgoing);
  if (!main_.take(awaited_, max_bytes, outgoing)) return false;
  if (outgoing.partial.rounds.end <= taken_end_) return true;
  departures_.push({taken_end_ = outgoing.partial.rounds.end, now});
  while (departures_.size() > 1 && now - departures_[1].time > light_hold_) departures_.pop();
  return true;
}

}  // namespace grove
