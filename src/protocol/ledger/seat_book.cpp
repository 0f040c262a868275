#include "protocol/ledger/seat_book.h"

#include <cstdlib>

namespace grove {
namespace {

LeaseStanding standing_of(const Lease& lease, const Frontiers& frontiers) {
  using enum LeaseStanding::State;
  const auto state = lease.binds() ? open : lease.state == LeaseState::retired ? retired : delivered;
  return {lease.token,
          state,
          lease.passed(frontiers),
          lease.supplements,
          lease.closed_below(frontiers),
          lease.seating->seats.find(lease.first_starter)->rounds.first};
}

// An edit has only given it another id.
bool stays_in_segment(SensorId retired, const SeatBook::View& view) {
  const Sensor* last = &view.campus.sensors[retired];
  view.namesakes.for_each(retired, [&](SensorId id) {
    const Sensor& next = view.campus.sensors[id];
    if (next.added_in == last->retired_in && next.segment == last->segment) last = &next;
  });
  return !last->retired();
}

std::vector<SensorsFrom> removals_of(const SeatBook::Account& account, const SeatBook::View& view) {
  std::vector<SensorsFrom> removals;
  for (const std::uint64_t token : account.leases) {
    std::map<Round, SensorSet> by_round;
    view.leases.find(token)->seating->seats.for_each([&](SensorId id, const Seat& seat) {
      const Sensor& sensor = view.campus.sensors[id];
      if (seat.is_open() && sensor.retired() && !stays_in_segment(id, view))
        by_round[service_of(sensor, view.version_starts).end].append(id);
    });
    for (auto& [round, sensors] : by_round) removals.push_back({std::move(sensors), round});
  }
  return removals;
}

// Whether its rows go on, for exactly these sensors.
bool serves(const Lease& lease, const SensorSet& sensors) {
  bool all_are_open = lease.seating->rows_end == no_round && lease.sensors == sensors;
  lease.seating->seats.for_each([&](SensorId, const Seat& seat) { all_are_open &= seat.is_open(); });
  return all_are_open;
}

}  // namespace

std::vector<SeatBook::Holding> SeatBook::holdings_of(SensorId sensor, const View& view) const {
  std::vector<Holding> found;
  view.namesakes.for_all(sensor, [&](SensorId id) {
    for (const auto& [key, account] : accounts_in(view.campus.sensors[id].segment)) {
      for (const std::uint64_t token : account.leases) {
        const Lease* const lease = view.leases.find(token);
        if (const Seat* const seat = lease->seating->seats.find(id))
          found.push_back({key, account, id, *seat, lease->seating->order, lease});
      }
      if (const Seat* const seat = account.offer ? account.offer->seats.find(id) : nullptr)
        found.push_back({key, account, id, *seat, account.offer->order});
    }
  });
  return found;
}

Round SeatBook::free_from(SensorId sensor, const View& view) const {
  Round round = 0;
  const std::vector<Holding> holdings = holdings_of(sensor, view);
  for (const Holding& holding : holdings) {
    const bool needs_track = holding.id == sensor && holding.lease != nullptr &&
                             (holding.lease->has_track() || holding.lease->has_rows_left(view.frontiers));
    round = std::max({round, needs_track ? no_round : holding.seat.rounds.end, holding.seat.ahead.end()});
  }
  view.namesakes.for_all(sensor, [&](SensorId id) {
    if (const auto used = used_.find(id); used != used_.end() && !holdings.empty())
      round = std::max(round, used->second.end());
    // A gateway may have had it since the backup, and must deliver that first.
    const Sensor& other = view.campus.sensors[id];
    if (awaits_gateway_in(other.segment) || (unheard_.awaits_person() && unheard_.has(id)) ||
        (view.roll_call.holds_rounds() && other.segment != view.campus.sensors[sensor].segment))
      round = no_round;
  });
  return round;
}

bool SeatBook::has_any(const SensorSet& sensors, Round present, const View& view) const {
  if ((accounts_.empty() && unheard_.empty()) || sensors.end_id() > view.campus.sensors.size()) return false;
  bool found = false;
  sensors.for_each([&](SensorId id) { found = found || free_from(id, view) > present; });
  return found;
}

bool SeatBook::awaits_gateway_in(SegmentId segment) const {
  const auto awaited = awaited_.lower_bound({segment, 0});
  return awaited != awaited_.end() && awaited->segment == segment;
}

bool SeatBook::is_wanted_elsewhere(SensorId sensor, JournalId journal, const View& view) const {
  bool found = false;
  view.namesakes.for_all(sensor, [&](SensorId id) {
    for (const auto& [key, account] : accounts_in(view.campus.sensors[id].segment))
      found |= key.journal != journal && !is_retired(key.journal) && account.wanted.contains(id);
  });
  return found;
}

// After a restore, a gateway that has yet to be heard may have taken any sensor that the lost history had.
bool SeatBook::may_be_anothers(Key key, SensorId sensor, const View& view) const {
  if (!awaits_gateways() && !view.roll_call.holds_rounds()) return false;
  return awaits_gateway_in(key.segment) || sensor < lost_ids_end_ || view.namesakes.has_any(sensor);
}

bool SeatBook::may_have(Key key, SensorId sensor, const View& view) const {
  bool has_id = false;
  bool has_sensor = false;
  for (const Holding& holding : holdings_of(sensor, view)) {
    if (!holding.seat.is_open()) continue;
    if (holding.key.journal != key.journal) return false;
    has_id |= holding.id == sensor;
    has_sensor |= holding.account.heard_in == view.roll_call.history();
  }
  return has_id ||
         ((has_sensor || !may_be_anothers(key, sensor, view)) && !view.campus.sensors[sensor].retired() &&
          !view.leases.is_bound_by_sender(sensor, view.namesakes));
}

SensorSet SeatBook::sensors_to_offer(Key key, std::uint64_t wanted_digest, const View& view) const {
  const Account& account = accounts_.at(key);
  if (account.offer || account.has_waiting_lease || is_retired(key.journal) || is_unsure(key.journal) ||
      !are_of_segment(account.wanted, wanted_digest, key.segment, view.campus))
    return {};
  // A newer lease would outrank that of the successor.
  const auto may_be_outranked = [&](std::uint64_t token) {
    return may_have_successor(*view.leases.find(token), view);
  };
  if (std::ranges::any_of(account.leases, may_be_outranked)) return {};
  SensorSet sensors;
  account.wanted.for_each([&](SensorId id) {
    if (may_have(key, id, view)) sensors.append(id);
  });
  return !account.leases.empty() && serves(*view.leases.find(account.leases.back()), sensors) ? SensorSet()
                                                                                              : sensors;
}

bool SeatBook::is_news(const SeatReport& report, SegmentId segment, const View& view) const {
  const auto found = accounts_.find({segment, report.journal});
  if (found == accounts_.end()) return true;
  const auto& [key, account] = *found;
  const auto is_named = [&](std::uint64_t token) {
    return std::ranges::count(report.leases, token, &SeatedLease::token) > 0;
  };
  // A former copy stores no serial.
  const bool is_later = report.pass.is_of_former_copy() ? !std::ranges::all_of(account.leases, is_named)
                                                        : report.serial > account.serial;
  return is_later || report.wanted != account.wanted ||
         (account.is_retired && !report.leases.empty() && !returned_.contains(key)) ||
         account.heard_in != view.roll_call.history() || account.has_waiting_lease ||
         notes_.is_news(report, segment) || !sensors_to_offer(key, report.wanted_digest, view).empty();
}

SeatAnswer SeatBook::answer(const SeatReport& report, SegmentId segment, const View& view) const {
  const Account& account = accounts_.at({segment, report.journal});
  SeatAnswer answer{report.pass.is_of_former_copy() ? report.serial : account.serial,
                    true,
                    is_retired(report.journal),
                    {},
                    account.offer,
                    removals_of(account, view)};
  for (const SeatedLease& named : report.leases) {
    using enum LeaseStanding::State;
    const Lease* const lease = view.leases.find(named.token);
    if (account.is_retired && account.has_waiting_lease && named.has_ended()) {
      answer.leases.push_back({named.token, waiting});
      continue;
    }
    if (lease == nullptr || !lease->seating || lease->seating->journal != report.journal) {
      const auto state = account.is_retired                    ? retired
                         : named.order <= account.last_learned ? delivered
                                                               : waiting;
      answer.leases.push_back(
          {.token = named.token, .state = state, .is_forgotten = named.order <= account.last_learned});
      continue;
    }
    answer.leases.push_back(standing_of(*lease, view.frontiers));
    if (lease->binds() && named.has_ended() && (account.is_retired || !named.is_converted()) &&
        named.order.history < view.roll_call.history())
      answer.leases.back().seats = lease->seating->seats;
    if (named.is_converted())
      answer.leases.back().old_leases =
          view.leases.old_leases_of(lease->sensors, view.campus, view.namesakes);
    lease->sensors.for_each([&](SensorId id) {
      answer.is_contested = answer.is_contested || is_wanted_elsewhere(id, report.journal, view);
    });
  }
  answer.handovers = handovers_to({segment, report.journal}, view);
  notes_.tell(answer, report.journal, segment, view.namesakes);
  if (report.wanted.end_id() > view.campus.sensors.size()) return answer;
  report.wanted.for_each([&](SensorId id) {
    const auto keeps_it = [&](const Holding& holding) {
      return holding.key.journal != report.journal && holding.seat.is_open() &&
             holding.account.wanted.contains(holding.id) && !view.campus.sensors[holding.id].retired();
    };
    if (view.campus.sensors[id].segment == segment && (std::ranges::any_of(holdings_of(id, view), keeps_it) ||
                                                       view.leases.is_bound_by_sender(id, view.namesakes)))
      answer.held.append(id);
    answer.awaits_others |=
        may_be_anothers({segment, report.journal}, id, view) && holdings_of(id, view).empty();
  });
  return answer;
}

std::vector<LeaseStanding> SeatBook::open_leases_of(JournalId journal, const View& view) const {
  std::vector<LeaseStanding> standings;
  for (const SegmentId segment : segments_of_.at(journal)) {
    for (const std::uint64_t token : accounts_.at({segment, journal}).leases)
      standings.push_back(standing_of(*view.leases.find(token), view.frontiers));
  }
  return standings;
}

bool SeatBook::holds_rounds(JournalId journal) const {
  return std::ranges::any_of(segments_of_.at(journal), [&](SegmentId segment) {
    return accounts_.at({segment, journal}).holds_rounds() || awaited_.contains({segment, journal});
  });
}

std::vector<SeatBook::Key> SeatBook::accounts_of(JournalId journal) const {
  std::vector<Key> keys;
  if (!segments_of_.contains(journal)) return keys;
  for (const SegmentId segment : segments_of(journal)) {
    const Key key{segment, journal};
    if (!accounts_.at(key).is_retired || accounts_.at(key).holds_rounds() || awaited_.contains(key))
      keys.push_back(key);
  }
  return keys;
}

SensorSet SeatBook::sensors_of(JournalId journal, const View& view) const {
  std::set<SensorId> ids;
  const auto add = [&](SensorId id, const Seat&) { ids.insert(id); };
  for (const Key key : accounts_of(journal)) {
    const Account& account = accounts_.at(key);
    if (account.offer) account.offer->seats.for_each(add);
    for (const std::uint64_t token : account.leases) view.leases.find(token)->seating->seats.for_each(add);
  }
  SensorSet sensors;
  for (const SensorId id : ids) sensors.append(id);
  return sensors;
}

std::vector<SeatBook::Key> SeatBook::accounts_for(const SensorSet& sensors, const View& view) const {
  std::set<Key> keys;
  sensors.for_each([&](SensorId id) {
    // A successor shows no sign of life while its rows wait for those of the gateway before it.
    const std::vector<Holding> holdings = holdings_of(id, view);
    for (const Holding& holding : holdings) {
      const auto goes_first = [&](const Holding& other) {
        return other.id == id && other.key != holding.key && other.order < holding.order &&
               holding.account.heard_in == view.roll_call.history() &&
               (other.lease == nullptr || other.lease->has_rows_left(view.frontiers));
      };
      if (holding.id == id && std::ranges::none_of(holdings, goes_first)) keys.insert(holding.key);
    }
    for (const auto& [key, account] : accounts_in(view.campus.sensors[id].segment)) {
      if (account.has_waiting_lease) keys.insert(key);
    }
  });
  // The restored log has no seats of a journal that only the lost one knew.
  for (const SegmentId segment : segments_named_by(sensors, view)) {
    for (const auto& [key, account] : accounts_in(segment)) {
      if (awaited_.contains(key)) keys.insert(key);
    }
  }
  const auto is_heard = [&](Key key) { return accounts_.at(key).heard_in == view.roll_call.history(); };
  if (!std::ranges::all_of(keys, is_heard) || unheard_.has_any(sensors)) std::erase_if(keys, is_heard);
  return {keys.begin(), keys.end()};
}

// A restore may have undone its retirement, and its rows would then take the rounds of its successor.
bool SeatBook::may_have_successor(const Lease& lease, const View& view) const {
  if (!due_.empty() && trusted_.contains(lease.seating->journal)) return true;
  if (awaited_.empty() && !unheard_.awaits_person()) return false;
  bool found = false;
  lease.seating->seats.for_each([&](SensorId sensor, const Seat& seat) {
    found |= unheard_.awaits_person(sensor, view.namesakes);
    view.namesakes.for_all(sensor, [&](SensorId id) {
      for (const auto& [key, account] : accounts_in(view.campus.sensors[id].segment))
        found |= seat.is_open() && key.journal != lease.seating->journal && account.has_waiting_lease;
    });
  });
  return found;
}

bool SeatBook::has_turn(const Lease& lease, const View& view) const {
  if (accounts_.at({lease.segment, lease.seating->journal}).heard_in != view.roll_call.history() ||
      is_unsure(lease.seating->journal) || may_have_successor(lease, view))
    return false;
  const auto goes_first = [&](std::uint64_t token) {
    const Lease& other = *view.leases.find(token);
    return other.seating->order < lease.seating->order && other.has_rows_left(view.frontiers) &&
           other.sensors.overlaps(lease.sensors);
  };
  const auto has_one = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.leases, goes_first);
  };
  return !lease.has_rows_left(view.frontiers) || std::ranges::none_of(accounts_in(lease.segment), has_one);
}

Round SeatBook::first_open_round(Round final_below, Micros unix_time) const {
  Round round = awaits_gateways() ? final_below : waits_.first_round();
  for (const Vacancy& vacancy : vacancies_) {
    if (std::abs(unix_time - vacancy.since_unix) < vacancy_time) round = std::min(round, vacancy.first_round);
  }
  return round;
}

void SeatBook::save(ByteWriter& out) const {
  encode_all(out, accounts_, retired_, awaited_, used_, vacancies_, last_offer_, lost_ids_end_, unheard_,
             unsure_, trusted_, due_, once_final_below_, known_ids_end_, repeated_, returned_, with_remnants_,
             notes_, converted_repeats_end_);
}

void SeatBook::load(ByteReader& in, const View& view) {
  decode_all(in, accounts_, retired_, awaited_, used_, vacancies_, last_offer_, lost_ids_end_, unheard_,
             unsure_, trusted_, due_, once_final_below_, known_ids_end_, repeated_, returned_, with_remnants_,
             notes_, converted_repeats_end_);
  require_format(used_.empty() || used_.rbegin()->first < view.campus.sensors.size(),
                 "a checkpoint has a seat outside its campus");
  require_format(unheard_.end_id() <= view.campus.sensors.size(),
                 "a checkpoint awaits a sensor outside its campus");
  std::set<std::uint64_t> tokens;
  for (const auto& [key, account] : accounts_) {
    segments_of_[key.journal].push_back(key.segment);
    if (const std::optional<SeatOffer>& offer = account.offer) {
      require_format(offer->seats.sensors().end_id() <= view.campus.sensors.size(),
                     "a checkpoint has an offer outside its campus");
      waits_.set(offer->order, offer->seats, 0, view.campus);
    }
    for (const std::uint64_t token : account.leases) {
      const Lease* const lease = view.leases.find(token);
      require_format(lease != nullptr && lease->binds() && lease->seating &&
                         key == Key{lease->segment, lease->seating->journal} && tokens.insert(token).second,
                     "a checkpoint lacks a gateway's lease");
      follow_seal(*lease, view);
    }
  }
  require_format(std::ranges::includes(std::views::keys(segments_of_), unsure_) &&
                     std::ranges::includes(std::views::keys(segments_of_), due_),
                 "a checkpoint doubts an unknown journal");
  require_format(std::ranges::includes(std::views::keys(accounts_), awaited_),
                 "a checkpoint awaits an unknown journal");
  for (const Leases::ByToken* some : {&view.leases.active(), &view.leases.off_track()}) {
    for (const auto& [token, lease] : *some)
      require_format(!lease.seating || tokens.contains(token), "a checkpoint has a lease of no journal");
  }
}

}  // namespace grove
