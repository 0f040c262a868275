#include "sim/roll.h"

#include <utility>

#include "protocol/ledger/succession.h"

namespace grove::sim {

void Roll::begin_entry(std::uint64_t term, Micros unix_time) {
  unix_time_ = unix_time;
  if (history_of(term) == roll_call_.history()) return;
  if (seats_.empty()) {
    roll_call_ = RollCall(history_of(term));
    return;
  }
  roll_call_.begin(history_of(term), unix_time);
  if (has_been_bound()) roll_call_.hold_rounds(0);
  operator_has_spoken_ = false;
}

void Roll::await_edit() {
  if (!operator_has_spoken_) roll_call_.await_edit(0);
}

void Roll::hear_operator() {
  operator_has_spoken_ = true;
  roll_call_.stop_awaiting_edit(unix_time_);
}

void Roll::finish_entry() {
  const bool was_open = roll_call_.is_open();
  roll_call_.advance(unix_time_);
  if (!was_open || roll_call_.is_open()) return;
  for (auto& [token, tenure] : tenures_) {
    if (tenure.state != LeaseState::active) continue;
    if (!tenure.bequeathed_at || !is_from_backup(tenure)) forget_earlier_standbys(tenure);
    release_if_unwanted(token, unix_time_);
  }
}

void Roll::forget_earlier_standbys(Tenure& tenure) const {
  std::erase_if(tenure.standbys, [&](const auto& each) {
    return each.first != tenure.heir && each.second < roll_call_.midpoint_unix();
  });
}

void Roll::follow(const Campus& campus, Round first_round) {
  hear_operator();
  seats_.resize(campus.sensors.size(), {.spoken_until = first_round, .expected = seats_.empty()});
  for (SensorId id = 0; id < seats_.size(); ++id) seats_[id].is_retired = campus.sensors[id].retired();
  for (const auto& [token, tenure] : tenures_) {
    if (tenure.state == LeaseState::active && is_out_of_reach(tenure)) release(token, LeaseState::released);
  }
  for (SensorId id = 0; id < seats_.size(); ++id) {
    if (!campus.sensors[id].retired() || is_bound(id)) continue;
    end(seats_[id].holder, LeaseState::retired);
    seats_[id].expected = false;
  }
}

void Roll::follow(const AttachSource& request, const Campus& campus, Round final_below, Micros unix_time,
                  const std::map<SensorId, Round>& starts) {
  const Attach& attach = request.attach;
  const bool is_new = !tenures_.contains(attach.token);
  const std::optional<Claim>& claim = request.claim;
  if (claim) roll_call_.note_holder(*claim);
  if (claim) roll_call_.hear(*claim, seats_.size(), 0, unix_time);
  const bool is_admitted = !claim || roll_call_.admits(*claim, unix_time);
  if (!is_new && !is_admitted && is_from_backup(tenures_.at(attach.token))) return;
  if (is_new && attach.goodbye && request.binding) withdraw(request, unix_time);
  if (is_new && claim && is_admitted && !attach.goodbye && !attach.resuming)
    bequeath_outlived(request, *claim, campus);
  if (is_new && claim && claim->aim == Claim::Aim::tell) return;
  if (attach.sensors.end_id() > seats_.size()) return;  // A restore has taken them away.
  bool any_barred = false;
  Round stood_at = no_round;
  attach.sensors.for_each([&](SensorId id) {
    any_barred |= campus.sensors[id].retired();
    stood_at = std::min(stood_at, seats_[id].spoken_until);
  });
  if (claim && claim->aim == Claim::Aim::go_on) any_barred = false;
  if (is_new && (attach.goodbye || attach.resuming || any_barred)) return;
  std::vector<SensorId> unbound;
  attach.sensors.for_each([&](SensorId id) {
    if (!is_bound(id)) unbound.push_back(id);
  });
  const std::optional<Seal> inherited = is_new ? make_way_for(request, campus, is_admitted) : Seal{};
  if (!inherited && !request.binding)
    tenures_.emplace(attach.token, Tenure{attach.sensors, LeaseState::held});
  if (!inherited) return;
  for (const SensorId id : unbound) ++seats_[id].fresh_starts;

  Tenure& tenure = tenures_.try_emplace(attach.token, attach.sensors).first->second;
  std::map<SensorId, std::uint64_t> last_incarnations;
  attach.sensors.for_each([&](SensorId id) { last_incarnations[id] = last_incarnation_of(id); });
  tenure.is_end_known = tenure.state > LeaseState::lapsed;
  if (tenure.state > LeaseState::lapsed || tenure.bequeathed_at) return;
  if (claim && attach.resuming && claim->history != roll_call_.history()) return;
  tenure.history = roll_call_.history();
  if (inherited->trails) tenure.seal = *inherited;
  tenure.binding |= request.binding;
  tenure.is_gateways |= claim.has_value();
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
      if (claim || last_incarnations[id] < last_incarnation_of(earlier))
        seats_[id].go_on_from(seats_[earlier]);
    }
    if (claim) take_from_ordinary_sources(attach.sensors, campus);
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
  if (!attach.goodbye) return;
  if (request.bequest.note.empty()) return release(attach.token, LeaseState::released);
  bequeath(attach.token, request.bequest.heir);
  release_if_unwanted(attach.token, unix_time);
}

void Roll::keep_open(std::uint64_t token, Seal seal) { tenures_.at(token).seal = seal; }

std::uint64_t Roll::last_incarnation_of(SensorId sensor) const {
  const Tenure* const tenure = tenure_of(seats_[sensor].holder);
  return tenure == nullptr ? 0 : tenure->incarnation;
}

void Roll::take_from_ordinary_sources(const SensorSet& sensors, const Campus& campus) {
  sensors.for_each([&](SensorId id) {
    for (SensorId later = id + 1; seats_[id].is_retired && later < seats_.size(); ++later) {
      const Tenure* const tenure = tenure_of(seats_[later].holder);
      if (tenure == nullptr || tenure->binding || campus.sensors[later].name != campus.sensors[id].name)
        continue;
      end(seats_[later].holder, LeaseState::fenced);
      seats_[id].go_on_from(seats_[later]);
    }
  });
}

void Roll::Seat::go_on_from(const Seat& other) {
  leapt_to = std::max(leapt_to, other.leapt_to);
  if (other.holder != 0)
    skip_to(other.left_ahead.empty() ? other.spoken_until : *other.left_ahead.rbegin() + 1);
}

void Roll::bequeath(std::uint64_t token, std::uint64_t heir) {
  Tenure& tenure = tenures_.at(token);
  tenure.bequeathed_at = unix_time_;
  tenure.heir = heir != 0 ? heir : tenure.recalled_for;
  tenure.heir_asks_for.reset();
  if (tenure.heir != 0) tenure.standbys[tenure.heir] = unix_time_;
}

void Roll::withdraw(const AttachSource& request, Micros unix_time) {
  const std::uint64_t heir = request.bequest.heir;
  const bool goes_on = request.claim && request.claim->aim == Claim::Aim::go_on;
  bool may_be_claimed = true;
  request.attach.sensors.for_each(
      [&](SensorId id) { may_be_claimed &= id < seats_.size() && (goes_on || !seats_[id].is_retired); });
  if (may_be_claimed)
    tenures_.emplace(request.attach.token, Tenure{request.attach.sensors, LeaseState::released});
  for (auto& [token, tenure] : tenures_) {
    if (tenure.recalled_for == request.attach.token) tenure.recalled_for = 0;
    if (tenure.state != LeaseState::active || tenure.standbys.erase(request.attach.token) == 0) continue;
    if (heir != 0) tenure.standbys[heir] = unix_time;
    if (tenure.heir == request.attach.token) {
      tenure.heir = heir;
      tenure.heir_asks_for.reset();
    }
    release_if_unwanted(token, unix_time);
  }
}

void Roll::release_if_unwanted(std::uint64_t token, Micros unix_time) {
  Tenure& tenure = tenures_.at(token);
  // However long an heir is silent, its gateway may have acknowledged readings.
  std::erase_if(tenure.standbys, [&](const auto& each) {
    return each.first != tenure.heir && unix_time - each.second > Succession::standby_memory;
  });
  const bool is_awaited = !tenure.standbys.empty() || (roll_call_.is_open() && is_from_backup(tenure));
  if ((tenure.bequeathed_at && !is_awaited) || is_out_of_reach(tenure)) release(token, LeaseState::released);
}

bool Roll::is_out_of_reach(const Tenure& tenure) const {
  bool all_retired = true;
  tenure.sensors.for_each([&](SensorId id) { all_retired &= seats_[id].is_retired; });
  return tenure.bequeathed_at && tenure.heir == 0 && all_retired;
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

void Roll::bequeath_outlived(const AttachSource& request, const Claim& claim, const Campus& campus) {
  for (auto& [token, tenure] : tenures_) {
    if (!is_from_backup(tenure) || campus.sensors[tenure.sensors.end_id() - 1].segment != request.segment)
      continue;
    bool is_outlived = false;
    for (const FormerLease& former : claim.pedigree.leases) {
      if (former.incarnation == 0 ||
          std::pair(former.history, former.incarnation) < std::pair(tenure.history, tenure.incarnation))
        continue;
      is_outlived |= former.sensors.overlaps(tenure.sensors);
      for (const auto& [id, earlier] : renumbered(former.sensors, campus))
        is_outlived |= tenure.sensors.contains(earlier);
    }
    const bool is_wanted = tenure.sensors.overlaps(request.attach.sensors);
    if (!is_outlived || (is_wanted && claim.pedigree.has_successor)) continue;
    const bool has_said_goodbye = tenure.bequeathed_at && claim.pedigree.history() == tenure.history &&
                                  claim.pedigree.incarnation() == tenure.incarnation;
    tenure.history = roll_call_.history();
    bequeath(token, claim.aim == Claim::Aim::go_on ? request.attach.token : 0);
    if (!has_said_goodbye || !roll_call_.is_open()) forget_earlier_standbys(tenure);
    if (is_wanted && claim.aim != Claim::Aim::tell) tenure.standbys[request.attach.token] = unix_time_;
    release_if_unwanted(token, unix_time_);
  }
}

bool Roll::must_wait_for_moves(const AttachSource& request, const Campus& campus,
                               const std::vector<std::uint64_t>& predecessors) const {
  const Claim claim = request.claim.value_or(Claim{});
  const auto moves = renumbered(request.attach.sensors, campus);
  const bool goes_on = claim.aim == Claim::Aim::go_on && !claim.pedigree.leases.empty();
  std::map<SensorId, bool> has_had;
  bool must_wait = false;
  for (const auto& [id, earlier] : moves) {
    has_had[id] = goes_on && (claim.pedigree.leases.back().sensors.contains(id) ||
                              claim.pedigree.leases.back().sensors.contains(earlier));
    const std::uint64_t holder = seats_[earlier].holder;
    if (!is_bound(earlier) || std::ranges::count(predecessors, holder) > 0) continue;
    const Tenure& tenure = tenures_.at(holder);
    const auto heir_may_have = [&](const auto& ids) {
      return !tenure.heir_asks_for || tenure.heir_asks_for->contains(ids.second);
    };
    must_wait |= !tenure.bequeathed_at || (tenure.heir != 0 && std::ranges::any_of(moves, heir_may_have));
  }
  return must_wait || (request.claim && roll_call_.is_open() &&
                       std::ranges::any_of(has_had, [](const auto& each) { return !each.second; }));
}

std::optional<Seal> Roll::make_way_for(const AttachSource& request, const Campus& campus, bool is_admitted) {
  const std::optional<Claim>& claim = request.claim;
  const std::uint64_t asker = request.attach.token;
  std::vector<std::uint64_t> binders;
  bool must_wait = !is_admitted || (claim && claim->aim == Claim::Aim::ask);
  for (auto& [token, tenure] : tenures_) {
    if (!tenure.binding || tenure.state != LeaseState::active) continue;
    if (tenure.heir != asker && !tenure.sensors.overlaps(request.attach.sensors)) continue;
    if (!request.binding) return std::nullopt;
    binders.push_back(token);
    tenure.standbys[asker] = unix_time_;
    release_if_unwanted(token, unix_time_);
    if (tenure.heir == asker) tenure.heir_asks_for = request.attach.sensors;
    const bool stays = !tenure.bequeathed_at ||
                       (tenure.heir != 0 && tenure.heir != asker &&
                        (claim || tenure.is_gateways ||
                         std::abs(unix_time_ - *tenure.bequeathed_at) <= Succession::heir_priority));
    if (stays && claim && claim->aim == Claim::Aim::go_on && claim->is_sure &&
        claim->history != roll_call_.history())
      tenure.recalled_for = asker;
    must_wait |= stays;
  }
  if (must_wait || must_wait_for_moves(request, campus, binders)) return std::nullopt;
  for (const std::uint64_t token : claim ? binders : std::vector<std::uint64_t>()) {
    std::map<std::uint64_t, Micros>& standbys =
        tenures_.try_emplace(asker, request.attach.sensors).first->second.standbys;
    if (is_from_backup(tenures_.at(token)) && !roll_call_.is_open())
      forget_earlier_standbys(tenures_.at(token));
    standbys.insert(tenures_.at(token).standbys.begin(), tenures_.at(token).standbys.end());
    standbys.erase(asker);
  }
  for (const std::uint64_t token : binders) release(token, LeaseState::released);
  for (auto& [token, tenure] : tenures_) {
    if (claim && tenure.recalled_for == asker) tenure.recalled_for = 0;
    if (claim && tenure.state == LeaseState::active && tenure.standbys.erase(asker) > 0)
      release_if_unwanted(token, unix_time_);
  }
  return binders.empty() ? Seal{} : tenures_.at(binders.back()).seal;
}

void Roll::release(std::uint64_t token, LeaseState reason) {
  end(token, reason);
  tenures_.at(token).sensors.for_each([&](SensorId id) { seats_[id].expected = false; });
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
    const bool is_leased = seat.expected && tenure != nullptr && !tenure->is_end_known;
    if (seat.holder != 0 && (is_leased || (seat.spoken_until > final_below && !seat.is_retired)))
      rounds.push_back(seat.spoken_until);
  }
  std::ranges::sort(rounds, std::greater());
  return rounds.empty() ? 0 : rounds[rounds.size() / 2];
}

}  // namespace grove::sim
