#include "sim/roll.h"

#include <utility>

namespace grove::sim {

void Roll::follow(const Campus& campus, Round first_round) {
  seats_.resize(campus.sensors.size(), {.spoken_until = first_round, .expected = seats_.empty()});
  for (SensorId id = 0; id < seats_.size(); ++id) {
    if (!campus.sensors[id].retired() || is_bound(id)) continue;
    end(seats_[id].holder, LeaseState::retired);
    seats_[id].expected = false;
  }
}

void Roll::follow(const AttachSource& request, const Campus& campus, Round final_below) {
  const Attach& attach = request.attach;
  const bool is_new = !tenures_.contains(attach.token);
  bool any_barred = false;
  Round stood_at = no_round;
  attach.sensors.for_each([&](SensorId id) {
    any_barred |= campus.sensors[id].retired() || is_bound(id);
    stood_at = std::min(stood_at, seats_[id].spoken_until);
  });
  if (is_new && attach.goodbye && request.binding)
    tenures_.emplace(attach.token, Tenure{attach.sensors, LeaseState::released});
  if (is_new && (attach.goodbye || attach.resuming || any_barred)) return;

  Tenure& tenure = tenures_.try_emplace(attach.token, attach.sensors).first->second;
  if (tenure.state > LeaseState::lapsed) return;
  tenure.binding |= request.binding;
  if (is_new || (!attach.goodbye && (tenure.binding || attach.offered.end > stood_at)))
    tenure.state = LeaseState::active;
  attach.sensors.for_each([&](SensorId id) {
    Seat& seat = seats_[id];
    if (is_new) {
      end(std::exchange(seat.holder, attach.token), LeaseState::fenced);
      tenure.starts[id] = seat.spoken_until;
    }
    if (tenure.state == LeaseState::active) {
      seat.skip_to(std::max(final_below, attach.offered.first));
      seat.expected = true;
    }
    seat.expected &= !attach.goodbye;
  });
  if (attach.goodbye) end(attach.token, LeaseState::released);
}

void Roll::follow(const Expire& expire) {
  expire.sensors.for_each([&](SensorId id) {
    if (is_bound(id)) {
      const std::uint64_t token = seats_[id].holder;
      end(token, LeaseState::retired);
      tenures_.at(token).sensors.for_each([&](SensorId each) { seats_[each].expected = false; });
    }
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
  tenure.seal = {std::max(supplement.seal.below, tenure.seal.trails ? 0 : sent_below),
                 supplement.seal.trails};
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
  tenure.state = reason;
  tenure.sensors.for_each([&](SensorId id) {
    for (Seat& seat = seats_[id]; !seat.spoken_ahead.empty();) {
      tenure.holes.push_back({seat.spoken_until, *seat.spoken_ahead.begin()});
      seat.skip_to(tenure.holes.back().end);
    }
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
    if (seat.holder != 0 && (seat.expected || seat.spoken_until > final_below))
      rounds.push_back(seat.spoken_until);
  }
  std::ranges::sort(rounds, std::greater());
  return rounds.empty() ? 0 : rounds[rounds.size() / 2];
}

}  // namespace grove::sim
