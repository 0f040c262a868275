#include "sim/roll.h"

#include <utility>

#include "protocol/ledger/succession.h"

namespace grove::sim {

void Roll::follow(const Campus& campus, Round first_round) {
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
  if (is_new && attach.goodbye && request.binding) withdraw(request, unix_time);
  if (attach.sensors.end_id() > seats_.size()) return;  // A restore has taken them away.
  bool any_barred = false;
  Round stood_at = no_round;
  attach.sensors.for_each([&](SensorId id) {
    any_barred |= campus.sensors[id].retired();
    stood_at = std::min(stood_at, seats_[id].spoken_until);
  });
  const std::optional<Claim> claim = Claim::of(attach, request.bequest);
  const Tenure* former = claim ? tenure_of(claim->former.token) : nullptr;
  if (former != nullptr && former->state == LeaseState::active) any_barred = false;
  if (is_new && (attach.goodbye || attach.resuming || any_barred)) return;
  std::vector<SensorId> unbound;
  attach.sensors.for_each([&](SensorId id) {
    if (!is_bound(id)) unbound.push_back(id);
  });
  const std::optional<Seal> inherited =
      is_new ? make_way_for(request, campus, unix_time, !starts.empty()) : Seal{};
  if (!inherited && !request.binding)
    tenures_.emplace(attach.token, Tenure{attach.sensors, LeaseState::held});
  if (!inherited) return;
  for (const SensorId id : unbound) ++seats_[id].fresh_starts;

  Tenure& tenure = tenures_.try_emplace(attach.token, attach.sensors).first->second;
  if (tenure.state > LeaseState::lapsed || tenure.bequeathed_at) return;
  if (inherited->trails) tenure.seal = *inherited;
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
  if (is_new && claim) {
    tenure.claimed_at = unix_time;
    for (const auto& [id, earlier] : renumbered(request, campus)) {
      const Seat& old = seats_[earlier];
      seats_[id].leapt_to = std::max(seats_[id].leapt_to, old.leapt_to);
      if (old.holder != 0)
        seats_[id].skip_to(old.left_ahead.empty() ? old.spoken_until : *old.left_ahead.rbegin() + 1);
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
  if (!attach.goodbye) return;
  if (request.bequest.note.empty()) return release(attach.token, LeaseState::released);
  tenure.bequeathed_at = unix_time;
  tenure.heir = request.bequest.heir;
  if (tenure.heir != 0) tenure.standbys[tenure.heir] = unix_time;
  release_if_unwanted(attach.token, unix_time);
}

void Roll::withdraw(const AttachSource& request, Micros unix_time) {
  const std::uint64_t heir = request.bequest.heir;
  bool may_be_claimed = true;
  request.attach.sensors.for_each(
      [&](SensorId id) { may_be_claimed &= id < seats_.size() && !seats_[id].is_retired; });
  if (may_be_claimed)
    tenures_.emplace(request.attach.token, Tenure{request.attach.sensors, LeaseState::released});
  for (auto& [token, tenure] : tenures_) {
    if (tenure.state != LeaseState::active || tenure.standbys.erase(request.attach.token) == 0) continue;
    if (heir != 0) tenure.standbys[heir] = unix_time;
    if (tenure.heir == request.attach.token) tenure.heir = heir;
    release_if_unwanted(token, unix_time);
  }
}

void Roll::release_if_unwanted(std::uint64_t token, Micros unix_time) {
  Tenure& tenure = tenures_.at(token);
  std::erase_if(tenure.standbys,
                [&](const auto& each) { return unix_time - each.second > Succession::standby_memory; });
  if ((tenure.bequeathed_at && tenure.standbys.empty()) || is_out_of_reach(tenure))
    release(token, LeaseState::released);
}

bool Roll::is_out_of_reach(const Tenure& tenure) const {
  bool all_retired = true;
  tenure.sensors.for_each([&](SensorId id) { all_retired &= seats_[id].is_retired; });
  return tenure.bequeathed_at && tenure.heir == 0 && all_retired;
}

std::vector<std::pair<SensorId, SensorId>> Roll::renumbered(const AttachSource& request,
                                                            const Campus& campus) {
  std::vector<std::pair<SensorId, SensorId>> pairs;
  request.attach.sensors.for_each([&](SensorId id) {
    for (SensorId earlier = 0; earlier < id; ++earlier) {
      if (campus.sensors[earlier].name == campus.sensors[id].name) pairs.emplace_back(id, earlier);
    }
  });
  return pairs;
}

bool Roll::is_outlived(std::uint64_t token, const std::optional<Claim>& claim) const {
  if (!claim) return false;
  const Tenure& tenure = tenures_.at(token);
  return token == claim->former.token ||
         (tenure_of(claim->former.token) == nullptr && tenure.incarnation < claim->former.incarnation &&
          tenure.claimed_at < claim->former.granted_unix);
}

std::optional<Seal> Roll::make_way_for(const AttachSource& request, const Campus& campus, Micros unix_time,
                                       bool was_granted) {
  const std::optional<Claim> claim = Claim::of(request.attach, request.bequest);
  const std::uint64_t asker = request.attach.token;
  std::vector<std::uint64_t> binders;
  bool must_wait = claim && claim->only_asks;
  const auto former_ids = claim ? renumbered(request, campus) : decltype(renumbered(request, campus))();
  for (auto& [token, tenure] : tenures_) {
    if (!tenure.binding || tenure.state != LeaseState::active) continue;
    const bool was_outlived = is_outlived(token, claim);
    bool is_in_the_way = tenure.heir == asker || (claim && token == claim->former.token);
    for (const auto& [id, earlier] : former_ids) {
      if (seats_[earlier].holder != token) continue;
      is_in_the_way |= was_outlived && campus.sensors[earlier].segment == request.segment;
    }
    request.attach.sensors.for_each(
        [&, held = token](SensorId id) { is_in_the_way |= seats_[id].holder == held; });
    if (!is_in_the_way) continue;
    if (!request.binding) return std::nullopt;
    binders.push_back(token);
    tenure.standbys[asker] = unix_time;
    release_if_unwanted(token, unix_time);
    if (was_outlived && !tenure.bequeathed_at)
      std::tie(tenure.bequeathed_at, tenure.heir) = std::pair(unix_time, asker);
    if (was_outlived) continue;
    must_wait |= !tenure.bequeathed_at ||
                 (tenure.heir != 0 && tenure.heir != asker &&
                  (claim || std::abs(unix_time - *tenure.bequeathed_at) <= Succession::heir_priority));
  }
  for (const auto& [id, earlier] : former_ids) {
    const std::uint64_t holder = seats_[earlier].holder;
    if (!is_bound(earlier) || std::ranges::count(binders, holder) > 0) continue;
    // Heirs can wait for each other only if the log lacks the asker's former lease. Then it may go first.
    const bool goes_first = was_granted && tenure_of(claim->former.token) == nullptr;
    must_wait |= !tenure_of(holder)->bequeathed_at || (tenure_of(holder)->heir != 0 && !goes_first);
  }
  if (must_wait) return std::nullopt;
  for (const std::uint64_t token : claim ? binders : std::vector<std::uint64_t>()) {
    std::map<std::uint64_t, Micros>& standbys =
        tenures_.try_emplace(asker, request.attach.sensors).first->second.standbys;
    standbys.insert(tenures_.at(token).standbys.begin(), tenures_.at(token).standbys.end());
    standbys.erase(asker);
  }
  for (const std::uint64_t token : binders) release(token, LeaseState::released);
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
    if (seat.holder != 0 && (seat.expected || seat.spoken_until > final_below))
      rounds.push_back(seat.spoken_until);
  }
  std::ranges::sort(rounds, std::greater());
  return rounds.empty() ? 0 : rounds[rounds.size() / 2];
}

}  // namespace grove::sim
