#include "sim/roll.h"

#include <utility>

namespace grove::sim {

void Roll::follow(const Campus& campus, Round first_round) {
  seats_.resize(campus.sensors.size(), {first_round});
  for (SensorId id = 0; id < seats_.size(); ++id) {
    if (!campus.sensors[id].retired()) continue;
    end(seats_[id].holder, LeaseState::retired);
    seats_[id].expected = false;
  }
}

void Roll::follow(const Attach& attach, const Campus& campus, Round final_below) {
  const bool is_new = !tenures_.contains(attach.token);
  bool any_retired = false;
  attach.sensors.for_each([&](SensorId id) { any_retired |= campus.sensors[id].retired(); });
  if (is_new && (attach.goodbye || attach.resuming || any_retired)) return;

  Tenure& tenure = tenures_.try_emplace(attach.token, attach.sensors).first->second;
  if (tenure.state > LeaseState::lapsed) return;
  if (is_new || (!attach.goodbye && attach.offered.end > final_below)) tenure.state = LeaseState::active;
  attach.sensors.for_each([&](SensorId id) {
    Seat& seat = seats_[id];
    if (is_new) {
      end(std::exchange(seat.holder, attach.token), LeaseState::fenced);
      tenure.starts[id] = seat.spoken_until;
    }
    if (tenure.state == LeaseState::active) {
      seat.spoken_until = std::max({seat.spoken_until, final_below, attach.offered.first});
      seat.expected = true;
    }
    seat.expected &= !attach.goodbye;
  });
  if (attach.goodbye) tenure.state = LeaseState::released;
}

void Roll::follow(const Expire& expire) {
  expire.sensors.for_each([&](SensorId id) {
    end(seats_[id].holder, LeaseState::lapsed);
    seats_[id].expected = false;
  });
}

void Roll::end(std::uint64_t token, LeaseState reason) {
  const auto found = tenures_.find(token);
  if (found != tenures_.end() && found->second.state <= LeaseState::lapsed) found->second.state = reason;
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
