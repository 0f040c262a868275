#include "contract/sensor_record.h"

#include <algorithm>
#include <utility>

namespace grove::contract {

void SensorRecord::place(const Place& place) {
  if (places_.empty() || places_.back() != place) places_.push_back(place);
  if (!place.series) return;
  shortest_hold_ = std::min(shortest_hold_, place.hold);
  longest_hold_ = std::max(longest_hold_, place.hold);
}

void SensorRecord::doubt_holds(Round from, bool covers_early) {
  if (doubts_.empty() || doubts_.back().until != end_of_time) doubts_.push_back({from});
  doubts_.back().first_round = std::min(doubts_.back().first_round, from);
  doubts_.back().covers_early |= covers_early;
}

void SensorRecord::settle(Round round) {
  least_place_from_[round] = places_.size() - 1;
  if (doubts_.empty() || doubts_.back().until != end_of_time) return;
  doubts_.back().until = start_of(round);
  if (!doubts_.back().covers_early) return;
  for (auto each = sent_from(round); each != sent_.end(); ++each)
    doubts_.back().early.insert(each->first.first);
}

void SensorRecord::give_up(const std::set<Giver>& givers, const std::set<Value>& saved) {
  for (auto& [reading, attempts] : sent_) {
    if (!saved.contains(reading.second))
      std::erase_if(attempts.givers, [&](Giver giver) { return givers.contains(giver); });
  }
}

void SensorRecord::give_up_sent(std::optional<Value> only) {
  for (auto& [reading, attempts] : sent_)
    attempts.is_given_up |= attempts.unrefused > 0 && reading.second == only.value_or(reading.second);
}

void SensorRecord::restore(Round final_below) {
  std::erase_if(counted_in_, [&](const auto& each) { return each.second >= final_below; });
  least_place_from_.erase(least_place_from_.lower_bound(final_below), least_place_from_.end());
  least_place_from_.emplace(0, 0);
  for (Doubt& doubt : doubts_) doubt.first_round = std::min(doubt.first_round, final_below);
}

void SensorRecord::send(const Reading& reading) {
  bears_times_ = reading.bears_time;
  const Attempts none{.least_place = least_place_from_.rbegin()->second};
  ++sent_.try_emplace({reading.time, reading.value}, none).first->second.unrefused;
}

bool SensorRecord::acknowledge(const Reading& reading, Giver giver, Time now) {
  Attempts& attempts = sent_.at({reading.time, reading.value});
  attempts.givers.insert(giver);
  return std::exchange(attempts.acknowledged_at, now) == end_of_time;
}

std::optional<std::size_t> SensorRecord::find_place(std::optional<Series> series, Round round) const {
  std::size_t index = least_place(round);
  for (auto each = sent_from(round), end = sent_from(round + 1); each != end; ++each)
    index = std::min(index, each->second.least_place);
  for (; index < places_.size(); ++index) {
    if (places_[index].series == series) return index;
  }
  return std::nullopt;
}

Cell SensorRecord::cell(Round round) const {
  if (!bears_times_) return untimed_cell(round);
  Cell possible;
  Cell owed{.may_be_empty = false};
  for (auto each = sent_from(round), end = sent_from(round + 1); each != end; ++each) {
    if (each->second.unrefused > 0) possible.values.push_back(each->first.second);
    if (each->second.is_owed()) owed.values.push_back(each->first.second);
  }
  if (owed.values.empty()) {
    add_repeats(round, possible);
    return possible;
  }
  // A held value may give way to another of its round. Otherwise two successes cannot both be kept.
  if (longest_hold_ > 0) {
    owed.values = possible.values;
  } else if (owed.values.size() > 1) {
    owed.values.clear();
  }
  return owed;
}

std::vector<Value> SensorRecord::possible_values(Round round) const {
  if (!bears_times_) return untimed_cell(round).values;
  std::vector<Value> values;
  for (auto each = sent_.lower_bound({start_of(round) - longest_hold_, 0}), end = sent_from(round + 1);
       each != end; ++each) {
    if (each->second.unrefused > 0) values.push_back(each->first.second);
  }
  std::ranges::reverse(values);  // The newest is the likeliest.
  return values;
}

bool SensorRecord::is_repeat(Value value, Round round) const {
  return bears_times_ && std::none_of(sent_from(round), sent_from(round + 1),
                                      [&](const auto& each) { return each.first.second == value; });
}

Cell SensorRecord::untimed_cell(Round round) const {
  Cell cell;
  for (auto each = sent_.begin(), end = sent_from(round + 1); each != end; ++each) {
    if (each->second.unrefused > 0 && each->second.acknowledged_at >= start_of(round))
      cell.values.push_back(each->first.second);
  }
  return cell;
}

// It goes back from the round until it meets something that its gateway is known to have had.
void SensorRecord::add_repeats(Round round, Cell& cell) const {
  const Time start = start_of(round);
  bool is_newest = sent_from(round) == sent_from(round + 1);
  for (auto each = std::reverse_iterator(sent_from(round)); each != sent_.rend(); ++each, is_newest = false) {
    const auto& [time, value] = each->first;
    if (time + longest_hold_ <= start) return;
    const bool is_sure = !is_doubted(time, round);
    bool may_have_ended = false;
    for (auto end = ends_.upper_bound(time); end != ends_.end(); ++end) {
      if (is_sure && end->second.heard_at < start) return;
      may_have_ended |= end->second.earliest < start + period_;
    }
    if (each->second.unrefused > 0) cell.values.push_back(value);
    if (!each->second.is_owed() || !is_sure) continue;
    cell.is_repeat = is_newest && !may_have_ended && time + shortest_hold_ > start;
    cell.may_be_empty = !cell.is_repeat;
    return;
  }
}

bool SensorRecord::is_doubted(Time time, Round round) const {
  return std::ranges::any_of(doubts_, [&](const Doubt& doubt) {
    return doubt.first_round <= round && (time < doubt.until || doubt.early.contains(time));
  });
}

Round SensorRecord::count(Round round, Series series, Value value) {
  const std::size_t least = std::max(least_place(round), find_place(series, round).value_or(0));
  least_place_from_[round] = least;
  return bears_times_ ? round : counted_in_.emplace(value, round).first->second;
}

std::optional<Round> SensorRecord::first_awaited(Round final_below) const {
  for (const auto& [reading, attempts] : sent_) {
    const auto& [time, value] = reading;
    if (attempts.is_owed() && (bears_times_ ? time >= start_of(final_below) : !counted_in_.contains(value)))
      return std::max<Time>(time, 0) / period_;
  }
  return std::nullopt;
}

}  // namespace grove::contract
