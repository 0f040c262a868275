#include "protocol/relay/tree_merger.h"

#include <algorithm>
#include <ranges>

#include "model/moments/weighted_median.h"
#include "protocol/wire/readings.h"

namespace grove {

void TreeMerger::set_role(const TreeRole& role, const Tempo& tempo) {
  tempo_ = tempo;
  hold_.set_role(role, tempo);
}

std::vector<TreeMerger::Input>::iterator TreeMerger::place_of(InputId input) {
  return std::ranges::lower_bound(inputs_, input, {}, &Input::id);
}

bool TreeMerger::has_input(InputId input) const {
  return std::ranges::binary_search(inputs_, input, {}, &Input::id);
}

void TreeMerger::set_mark(InputId input, Round mark, const Credit& credit) {
  auto place = place_of(input);
  if (place == inputs_.end() || place->id != input) place = inputs_.insert(place, {input, mark});
  // In overload a straggler's own partials cost more than the wait, unless it is a source that is far behind
  // with no queue to explain that.
  const bool is_worth_waiting = credit.is_loaded && mark > place->mark &&
                                (input < first_source_input || place->strain.has_any_queue ||
                                 time_since_left(mark, decided_at_) < overtaken_in_overload());
  // One that keeps up with most sensors is no straggler, however far another's early rounds have gone.
  const bool keeps_up = !credit.is_loaded && mark > place->mark && mark > credit.front();
  if (mark >= taken_end_ || is_worth_waiting || keeps_up) place->excused = false;
  place->mark = mark;
}

void TreeMerger::set_strain(InputId input, const Strain& strain, Micros now) {
  if (!has_input(input)) return;
  Input& sender = *place_of(input);
  sender.strain = strain;
  sender.strain_at = now;
}

void TreeMerger::allow_for_path(InputId child, Micros now) {
  Input& input = *place_of(child);
  if (!input.excused) return;
  const auto departures = departures_.items();
  const auto missed = std::ranges::lower_bound(departures, input.mark, {}, &Arrival::end);
  if (missed == departures.begin() || missed == departures.end() || now - missed->time > hold_.planned() / 2)
    return;
  input.excused = false;
  hold_.note_miss(now - missed->time);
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
  const Round lead = credit.window / out_of_step;
  return !credit.is_loaded && round > std::max(std::min(awaited_, taken_end_), credit.front()) + lead &&
         inputs_.size() > 1 &&
         round > median_by_sensors(credit.floor, [](const Input& input) { return input.mark; }) + lead;
}

// Since the rounds before `end` left, or 0 if they have not. It stops growing after a while.
Micros TreeMerger::time_since_left(Round end, Micros now) const {
  const auto departures = departures_.items();
  const auto left = std::ranges::lower_bound(departures, end, {}, &Arrival::end);
  return left == departures.end() ? 0 : now - left->time;
}

// A child cannot know that its link held these back. Being the oldest, they would go before all live rounds.
// Rounds that are still about level with most sensors' are live ones, and aside they might wait behind a
// backlog.
bool TreeMerger::is_long_overtaken(Round end, const Credit& credit, Micros now) const {
  return !credit.is_loaded && end + credit.window / lagging <= credit.front() &&
         time_since_left(end, now) > overtaken_time + hold_.planned() / 2;
}

void TreeMerger::add(const Partial& partial, bool aside, InputId input, std::uint32_t receipt,
                     const Credit& credit, Micros now) {
  if (!aside && has_input(input)) {
    Input& sender = *place_of(input);
    sender.sensors = std::max(sender.sensors - sender.sensors / 16, partial.cover->sensors.size());
    sender.mark = std::max(sender.mark, partial.rounds.first);
    aside = is_far_ahead(partial.rounds.first, credit) || is_long_overtaken(partial.rounds.end, credit, now);
  } else if (!aside && input < first_source_input) {
    // A child that has connected anew sends its backlog before its first mark.
    aside = is_long_overtaken(partial.rounds.end, credit, now);
  }
  (aside ? aside_ : main_).add(partial, receipt, credit.block_rounds(tempo_));
  if (!aside && (arrivals_.empty() || arrivals_.back().end < partial.rounds.end))
    arrivals_.push({partial.rounds.end, now});
}

Strain TreeMerger::strain_below(const Credit& credit, Micros now) const {
  const auto of = [&](const Input& input) {
    // Marks come seldom over a full thin link. Other news soon goes stale, as when a victim stops again.
    const Micros memory = tempo_.window_time() / (input.strain.worst_queue_ms > 0 ? 1 : drifting);
    Strain strain = now - input.strain_at <= std::max(memory, 2 * standing_time) + credit.framing.quiet_time()
                        ? input.strain
                        : Strain{};
    if (input.id >= first_source_input)
      strain.wants_credit = input.mark + credit.window / drifting > credit.end();
    return strain;
  };
  Strain below;
  bool is_calm = true;
  for (const Input& input : inputs_) {
    is_calm &= of(input) == Strain{};
    below.has_any_queue |= of(input).has_any_queue;
    if (input.mark >= credit.floor)
      below.worst_queue_ms = std::max(below.worst_queue_ms, of(input).worst_queue_ms);
  }
  if (is_calm) return below;
  const auto usual = [&](auto field) {
    return static_cast<std::uint16_t>(
        median_by_sensors(credit.floor, [&](const Input& input) { return of(input).*field; }));
  };
  below.usual_queue_ms = usual(&Strain::usual_queue_ms);
  below.lag_ms = usual(&Strain::lag_ms);
  below.wants_credit = usual(&Strain::wants_credit) != 0;
  return below;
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
  decided_at_ = now;
  if (main_.pending().empty()) arrivals_.clear();
  const Arrival oldest = arrivals_.empty() ? Arrival{no_round} : arrivals_.front();
  find_awaited(credit.floor);
  if (!credit.is_loaded && oldest.end < no_round && oldest.end <= awaited_)
    hold_.note_wait(std::min({now - oldest.time, hold_.for_child(credit), hold_.planned()}));
  const Micros deadline = excuse_overdue(credit, short_of_memory, now);
  ready_below_ = ready_end(credit);
  if (ready_round(false) != no_round)
    ready_times_.on_ready(std::min(ready_below_, main_.pending().end_round()), now);
  return deadline;
}

// In convoys, and in any overload if they have many series, the rounds of a frame that is still coming in
// gather into longer partials. They do so only while later rounds wait for an input, so the deadline for that
// input frees them too.
Round TreeMerger::ready_end(const Credit& credit) const {
  constexpr std::size_t many_series = 1024;
  const Framing& framing = credit.framing;
  const bool gathers =
      framing.is_convoy || (credit.is_loaded && main_.pending().series_count() >= many_series);
  if (!gathers || main_.pending().end_round() <= awaited_) return awaited_;
  const std::uint32_t rounds = framing.is_convoy ? framing.stride / 4 : framing.stride;
  return awaited_ - awaited_ % std::clamp(rounds, 1U, convoy_partial_rounds);
}

Micros TreeMerger::excuse_overdue(const Credit& credit, bool short_of_memory, Micros now) {
  const Round end = main_.pending().end_round();
  const Round window = std::max(tempo_.window_rounds, credit.window);
  for (; end > awaited_; find_awaited(credit.floor)) {
    // A mark went back, so rounds that were ready wait again.
    if (arrivals_.empty()) arrivals_.push({end, now});
    const Arrival oldest = arrivals_.front();
    Micros deadline = never;
    bool has_excused = false;
    for (Input& input : inputs_) {
      if (input.excused || input.mark >= oldest.end || input.mark < credit.floor) continue;
      const Micros due =
          oldest.time + (input.id >= first_source_input ? hold_.for_source(credit) : hold_.for_child(credit));
      // Credit keeps sources that move together within a window, so any others are not worth waiting for.
      input.excused = now >= due || short_of_memory || input.mark + 2 * window < end;
      has_excused |= input.excused;
      deadline = std::min(deadline, due);
    }
    if (!has_excused) return deadline;
  }
  return never;
}

std::optional<InputId> TreeMerger::likely_last_input(const Credit& credit) {
  const Round end = main_.pending().end_round();
  if (end <= awaited_ || end - awaited_ > credit.framing.stride) return std::nullopt;
  const auto is_awaited = [&](const Input& input) { return !input.excused && input.mark == awaited_; };
  if (const auto known = place_of(last_input_); known != inputs_.end() && is_awaited(*known))
    return known->id;
  return last_input_ = std::ranges::find_if(std::views::reverse(inputs_), is_awaited)->id;
}

Round TreeMerger::ready_round(bool aside) const {
  const Round first = (aside ? aside_ : main_).pending().first_round();
  return aside || first < ready_below_ ? first : no_round;
}

bool TreeMerger::take(std::size_t max_bytes, Outgoing& outgoing, Micros now) {
  GROVE_ASSERT(ready_round(outgoing.route.aside) != no_round);
  if (outgoing.route.aside) return aside_.take(no_round, max_bytes, outgoing);
  if (!main_.take(ready_below_, max_bytes, outgoing)) return false;
  if (outgoing.partial.rounds.end <= taken_end_) return true;
  departures_.push({taken_end_ = outgoing.partial.rounds.end, now});
  while (departures_.size() > 1 &&
         now - departures_[1].time > std::max(hold_.planned() + overtaken_time, overtaken_in_overload()))
    departures_.pop();
  return true;
}

}  // namespace grove
