#include "sim/roll.h"

#include <utility>

namespace grove::sim {

void Roll::begin_entry(std::uint64_t term, Micros unix_time) {
  unix_time_ = unix_time;
  if (history_of(term) == roll_call_.history()) return;
  if (seats_.empty()) {
    roll_call_ = RollCall(history_of(term));
    return;
  }
  roll_call_.begin(history_of(term), unix_time);
  operator_has_spoken_ = false;
}

void Roll::await_edit() {
  if (!operator_has_spoken_) roll_call_.await_edit(0);
}

void Roll::hear_operator() {
  operator_has_spoken_ = true;
  roll_call_.stop_awaiting_edit(unix_time_);
}

void Roll::finish_entry() { roll_call_.advance(unix_time_); }

// A new id takes up its former one's rounds before the edit.
void Roll::inherit(SensorId id, const Campus& campus, Round final_below) {
  SensorSet alone;
  alone.append(id);
  const auto pairs = renumbered(alone, campus);
  if (pairs.empty()) return;
  const SensorId former = pairs.back().second;
  const Tenure* const tenure = tenure_of(seats_[former].holder);
  if (campus.sensors[former].retired_in != campus.version) return;
  const bool was_awaited =
      seats_[former].expected && (tenure != nullptr || campus.sensors[former].added_in > 1);
  // No edit ends the wait for the next upload.
  seats_[id].expected = was_awaited && goes_by_clock_ && (tenure == nullptr || has_left(former));
  if ((tenure != nullptr && tenure->binding) || &campus.metric_of(former) != &campus.metric_of(id)) return;
  end(seats_[former].holder, LeaseState::retired);
  Seat seat{.spoken_until = std::max(final_below, seats_[former].spoken_until), .expected = was_awaited};
  seat.go_on_from(seats_[former]);
  if (seat.spoken_until < seats_[id].spoken_until) seats_[id] = seat;
}

void Roll::follow(const Campus& campus, Round first_round, Round final_below) {
  hear_operator();
  const std::size_t known = seats_.size();
  seats_.resize(campus.sensors.size(), {.spoken_until = first_round, .expected = seats_.empty()});
  for (SensorId id = known; known > 0 && id < seats_.size(); ++id) inherit(id, campus, final_below);
  for (SensorId id = 0; id < seats_.size(); ++id) seats_[id].is_retired = campus.sensors[id].retired();
  for (SensorId id = 0; id < seats_.size(); ++id) {
    if (!campus.sensors[id].retired() || is_bound(id)) continue;
    end(seats_[id].holder, LeaseState::retired);
    seats_[id].expected = false;
  }
}

void Roll::follow(const AttachSource& request, const Campus& campus, Round final_below,
                  const std::map<SensorId, Round>& starts) {
  const Attach& attach = request.attach;
  const bool is_new = !tenures_.contains(attach.token);
  if (attach.sensors.end_id() > seats_.size()) return;  // A restore has taken them away.
  bool any_barred = false;
  Round stood_at = no_round;
  attach.sensors.for_each([&](SensorId id) {
    any_barred |= campus.sensors[id].retired();
    stood_at = std::min(stood_at, seats_[id].spoken_until);
  });
  if (is_new && attach.goodbye && request.binding && !any_barred)
    tenures_.emplace(attach.token, Tenure{attach.sensors, LeaseState::released});
  if (is_new && (attach.goodbye || attach.resuming || any_barred)) return;
  if (is_new && must_wait(attach.sensors, campus)) {
    if (!request.binding) tenures_.emplace(attach.token, Tenure{attach.sensors, LeaseState::held});
    return;
  }

  Tenure& tenure = tenures_.try_emplace(attach.token, attach.sensors).first->second;
  std::map<SensorId, std::uint64_t> last_incarnations;
  attach.sensors.for_each([&](SensorId id) { last_incarnations[id] = last_incarnation_of(id); });
  tenure.is_end_known = tenure.state > LeaseState::lapsed;
  if (tenure.state > LeaseState::lapsed) return;
  tenure.binding |= request.binding;
  if (is_new) {
    attach.sensors.for_each(
        [&](SensorId id) { end(std::exchange(seats_[id].holder, attach.token), LeaseState::fenced); });
  }
  const auto goes_back = [&](const auto& start) { return start.second < seats_[start.first].spoken_until; };
  const bool has_news =
      tenure.binding ||
      attach.offered.end >
          (tenure.holes.empty() ? stood_at : std::max(stood_at, tenure.holes.back().end + 1));
  if (is_new || (tenure.state == LeaseState::lapsed && !attach.goodbye && has_news)) {
    close_holes(request, is_new && !request.binding && std::ranges::none_of(starts, goes_back));
    tenure.state = LeaseState::active;
    tenure.incarnation = ++incarnations_;
  }
  if (is_new) {
    for (const auto& [id, earlier] : renumbered(attach.sensors, campus)) {
      if (last_incarnations[id] < last_incarnation_of(earlier)) seats_[id].go_on_from(seats_[earlier]);
    }
  }
  attach.sensors.for_each([&](SensorId id) {
    Seat& seat = seats_[id];
    if (is_new && goes_back(*starts.find(id))) {
      seat.leapt_to = std::max(seat.leapt_to, std::exchange(seat.spoken_until, starts.at(id)));
    }
    if (is_new) tenure.before[id] = seat;
    if (tenure.state == LeaseState::active) {
      seat.skip_to(std::max(final_below, attach.offered.first));
      seat.expected = true;
    }
  });
  if (attach.goodbye) release(attach.token, LeaseState::released);
}

std::uint64_t Roll::last_incarnation_of(SensorId sensor) const {
  const Tenure* const tenure = tenure_of(seats_[sensor].holder);
  return tenure == nullptr ? 0 : tenure->incarnation;
}

void Roll::Seat::go_on_from(const Seat& other) {
  leapt_to = std::max(leapt_to, other.leapt_to);
  if (other.holder != 0)
    skip_to(other.left_ahead.empty() ? other.spoken_until : *other.left_ahead.rbegin() + 1);
}

std::vector<std::pair<SensorId, SensorId>> Roll::renumbered(const SensorSet& sensors, const Campus& campus) {
  std::vector<std::pair<SensorId, SensorId>> pairs;
  sensors.for_each([&](SensorId id) {
    for (SensorId earlier = 0; earlier < id && id < campus.sensors.size(); ++earlier) {
      if (campus.sensors[earlier].name == campus.sensors[id].name) pairs.emplace_back(id, earlier);
    }
  });
  return pairs;
}

bool Roll::must_wait(const SensorSet& sensors, const Campus& campus) const {
  bool must =
      std::ranges::any_of(renumbered(sensors, campus), [&](const auto& ids) { return is_bound(ids.second); });
  sensors.for_each([&](SensorId id) { must |= is_bound(id); });
  return must;
}

void Roll::release(std::uint64_t token, LeaseState reason) {
  end(token, reason);
  const bool may_return = reason == LeaseState::released && goes_by_clock_;
  tenures_.at(token).sensors.for_each(
      [&](SensorId id) { seats_[id].expected &= may_return && !seats_[id].is_retired; });
}

bool Roll::has_left(SensorId sensor) const {
  const Tenure* const tenure = tenure_of(seats_[sensor].holder);
  return tenure != nullptr && tenure->state == LeaseState::released;
}

void Roll::follow(const Excuse& excuse) {
  excuse.sensors.for_each([&](SensorId id) { seats_[id].skip_to(excuse.below); });
}

void Roll::follow(const Expire& expire) {
  expire.sensors.for_each([&](SensorId id) {
    if (is_bound(id)) release(seats_[id].holder, LeaseState::retired);
    end(seats_[id].holder, LeaseState::lapsed);
    seats_[id].expected = false;
  });
}

void Roll::follow(const Supplement& supplement) {
  Tenure& tenure = tenures_.at(supplement.token);
  if (supplement.seal <= tenure.seal) return;
  // What was sent while the seal did not trail stays sealed.
  Round sent_below = no_round;
  tenure.sensors.for_each([&](SensorId id) { sent_below = std::min(sent_below, seats_[id].spoken_until); });
  tenure.seal = {std::max(supplement.seal.below, tenure.seal.trails ? 0 : sent_below), supplement.seal.trails,
                 supplement.seal.lateness};
}

bool Roll::is_bound(SensorId sensor) const {
  const Tenure* tenure = tenure_of(seats_[sensor].holder);
  return tenure != nullptr && tenure->binding && tenure->state == LeaseState::active;
}

Round Roll::closed_below() const {
  Round lowest = no_round;
  for (SensorId id = 0; id < seats_.size(); ++id) {
    if (seats_[id].expected) lowest = std::min(lowest, seats_[id].spoken_until);
    if (is_bound(id) && tenure_of(seats_[id].holder)->seal.trails)
      lowest = std::min(lowest, tenure_of(seats_[id].holder)->seal.below);
  }
  return lowest;
}

void Roll::end(std::uint64_t token, LeaseState reason) {
  const auto found = tenures_.find(token);
  if (found == tenures_.end() || found->second.state > LeaseState::lapsed) return;
  Tenure& tenure = found->second;
  if (std::exchange(tenure.state, reason) != LeaseState::active) return;
  // The sensor that started first has all of the lease's holes.
  const Seat* first = nullptr;
  tenure.sensors.for_each([&](SensorId id) {
    if (first == nullptr || seats_[id].spoken_until < first->spoken_until) first = &seats_[id];
  });
  Round end = first->spoken_until;
  for (const Round round : first->spoken_ahead)
    tenure.holes.push_back({std::exchange(end, round + 1), round});
  tenure.sensors.for_each([&](SensorId id) { seats_[id].left_ahead = first->spoken_ahead; });
}

// Only a plain source whose sensors all have the same holes may fill them.
void Roll::close_holes(const AttachSource& request, bool may_fill) {
  const SensorSet& sensors = request.attach.sensors;
  sensors.for_each([&](SensorId id) {
    may_fill &= !seats_[id].left_ahead.empty() &&
                seats_[id].left_ahead == seats_[sensors.ranges().front().first].left_ahead;
  });
  sensors.for_each([&](SensorId id) {
    if (!may_fill && !seats_[id].spoken_ahead.empty()) seats_[id].skip_to(*seats_[id].spoken_ahead.rbegin());
    seats_[id].left_ahead.clear();
  });
}

void Roll::Seat::skip_to(Round round) {
  spoken_until = std::max(spoken_until, round);
  for (auto next = spoken_ahead.begin(); next != spoken_ahead.end() && *next <= spoken_until;
       next = spoken_ahead.erase(next))
    spoken_until = std::max(spoken_until, *next + 1);
}

void Roll::note_spoken(SensorId sensor, Round round) {
  seats_[sensor].spoken_ahead.insert(round);
  seats_[sensor].skip_to(0);
}

const Roll::Tenure* Roll::tenure_of(std::uint64_t token) const {
  const auto found = tenures_.find(token);
  return found == tenures_.end() ? nullptr : &found->second;
}

Round Roll::reached_by_most(Round final_below) const {
  std::vector<Round> rounds;
  for (const Seat& seat : seats_) {
    const Tenure* const tenure = tenure_of(seat.holder);
    const bool is_leased =
        seat.expected && tenure != nullptr && !tenure->is_end_known && tenure->state != LeaseState::released;
    if (seat.holder != 0 && (is_leased || (seat.spoken_until > final_below && !seat.is_retired)))
      rounds.push_back(seat.spoken_until);
  }
  std::ranges::sort(rounds, std::greater());
  return rounds.empty() ? 0 : rounds[rounds.size() / 2];
}

}  // namespace grove::sim
