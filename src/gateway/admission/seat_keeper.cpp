#include "gateway/admission/seat_keeper.h"

#include "gateway/spool/forgotten.h"
#include "protocol/seats/sensors_digest.h"

namespace grove::gateway {
namespace {

using State = LeaseStanding::State;

constexpr Micros longest_silence = 30 * second;
// A segment that is silent for longer is out of reach.
constexpr Micros answer_patience = 5 * second;
// Reports list them. With more, the clocks' leap is probably true.
constexpr std::size_t max_runs_ahead = 64;

constexpr auto handovers_key = "handovers";
constexpr auto retired_key = "retired";

// By the tokens of its own leases.
std::map<std::uint64_t, Handovers> handovers_in(const Spool& spool) {
  const std::vector<Bytes> notes = spool.notes(handovers_key);
  if (notes.empty()) return {};
  ByteReader in(notes.back());
  return decoded<std::map<std::uint64_t, Handovers>>(in);
}

// By number: the first of the ids under which the sensor has been in service without a break.
IdTable<SensorId> firsts_since_return(const Spool& spool) {
  const IdTable<Sensor>& sensors = spool.campus()->sensors;
  auto firsts = sensors.alike<SensorId>();
  auto retired_in = sensors.alike<std::uint32_t>();
  sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const SensorNumber number = spool.number_of(id);
    if (std::exchange(retired_in[number], sensor.retired_in) != sensor.added_in) firsts[number] = id;
  });
  return firsts;
}

}  // namespace

void SeatKeeper::want(std::span<const SensorId> sensors, Instant now) {
  const Campus& campus = *spool_.campus();
  wanted_ = campus.sensors.alike<SensorId>();
  const IdTable<SensorId> firsts = firsts_since_return(spool_);
  std::map<SegmentId, SensorSet> by_segment;
  for (const auto& [segment, account] : spool_.accounts()) by_segment[segment];
  for (const SensorId id : sensors) {
    by_segment[campus.sensors[id].segment].append(id);
    const SensorNumber number = spool_.number_of(id);
    wanted_[number] = firsts[number] + 1;
    if (holds_.timeline_of(number) == nullptr || spool_.seats_of(number).empty()) continue;
    // What would end the value comes under its old name.
    const SensorId last = spool_.seats_of(number).back().id();
    if (campus.sensors[id].hold == 0 || !goes_on(last) ||
        campus.sensors[last].name != campus.sensors[id].name)
      holds_.stop(number, now);
  }
  for (const auto& [number, held] : spool_.holds()) {
    if (!is_wanted(number)) holds_.stop(number, now);
  }
  has_moved_sensor_ = false;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const SensorNumber number = spool_.number_of(id);
    has_moved_sensor_ |= !sensor.retired() && !is_wanted(number) && !spool_.seats_of(number).empty();
  });
  for (const auto& [segment, wanted] : by_segment) {
    spool_.set_wanted(segment, wanted);
    if (!heard_.contains(segment)) heard_[segment].in_touch_at = now.steady;
    review_lack(segment, now);
  }
  // A seat ends at an answer. Its own segment may have no other news, if the sensor had been moved before.
  spool_.for_each_lease([&](const SpooledLease& lease) {
    lease.terms().lease.seats.for_each([&](SensorId id, const Seat& seat) {
      if (seat.is_open() && !goes_on(id)) heard_[lease.terms().segment].serial = 0;
    });
  });
}

void SeatKeeper::review_lack(SegmentId segment, Instant now) {
  Heard& heard = heard_[segment];
  bool lacks = false;
  spool_.accounts().at(segment).wanted.for_each(
      [&](SensorId id) { lacks |= !has_seat(id) && !heard.held.contains(id); });
  heard.lacks_seats_since = lacks ? std::min(heard.lacks_seats_since, now.steady) : never;
  lacking_.erase(segment);
  if (lacks) lacking_.insert(segment);
}

bool SeatKeeper::has_open_seat(SensorNumber sensor) const {
  const std::span<const Spool::SeatRef> seats = spool_.seats_of(sensor);
  return !seats.empty() && seats.back().seat().is_open() && goes_on(seats.back().id());
}

bool SeatKeeper::has_seat(SensorId sensor) const {
  const SensorNumber number = spool_.number_of(sensor);
  return has_open_seat(number) && spool_.seats_of(number).back().id() == sensor;
}

bool SeatKeeper::has_any_seat() const {
  return std::ranges::any_of(spool_.accounts(), [](const auto& each) {
    return std::ranges::any_of(each.second.leases,
                               [](const SpooledLease& lease) { return lease.span().end == no_round; });
  });
}

std::vector<SensorId> SeatKeeper::departed_from(std::span<const SensorId> sensors) const {
  std::unordered_set<SensorNumber> named;
  for (const SensorId id : sensors) named.insert(spool_.number_of(id));
  std::vector<SensorId> departed;
  spool_.for_each_lease([&](const SpooledLease& lease) {
    if (lease.terms().is_closed) return;
    for (const SensorId id : lease.sensors()) {
      const SensorNumber number = spool_.number_of(id);
      if (named.insert(number).second) departed.push_back(spool_.seats_of(number).back().id());
    }
  });
  return departed;
}

bool SeatKeeper::has_only_ended_seats() const {
  if (!awaits_departed_ || has_any_seat()) return false;
  bool has_some = false;
  spool_.for_each_lease([&](const SpooledLease& lease) { has_some |= !lease.terms().is_closed; });
  return has_some;
}

bool SeatKeeper::wants_any() const {
  return std::ranges::any_of(spool_.accounts(), [](const auto& each) { return !each.second.wanted.empty(); });
}

bool SeatKeeper::may_regain_sensors() const {
  return has_moved_sensor_ &&
         std::ranges::none_of(heard_, [](const auto& each) { return each.second.is_contested; });
}

bool SeatKeeper::hear(const CollectorNews& news) {
  const std::optional<Spool::Collector>& known = spool_.collector();
  const bool is_other_log = known && known->founded_unix != news.founded_unix;
  if (news.history < history_ || (is_other_log && news.history == 0)) return false;
  if (history_ != news.history) {
    history_ = news.history;
    rewound_.clear();
    converted_.clear();
    for (auto& [segment, heard] : heard_) {
      heard.serial = 0;
      heard.leases.clear();
    }
  }
  news_ = news;

  if (!is_other_log) return true;
  // A log that has begun with nothing gets only what was never delivered.
  std::vector<std::uint64_t> delivered;
  bool has_others = false;
  spool_.for_each_lease([&](const SpooledLease& lease) {
    const bool is_spent = lease.terms().delivered_in && !lease.has_cargo();
    if (is_spent) delivered.push_back(lease.token());
    has_others |= !is_spent;
  });
  for (const std::uint64_t token : delivered) spool_.forget(*spool_.find(token));
  if (!has_others) spool_.set_collector({news.founded_unix, news.clock});
  return true;
}

bool SeatKeeper::is_undelivered(const SpooledLease& lease) const {
  const LeaseTerms& terms = lease.terms();
  return terms.delivered_in ? (history_ && terms.delivered_in != history_) : !terms.is_given_up;
}

bool SeatKeeper::has_delivered_all(Micros now) const {
  return std::ranges::all_of(spool_.accounts(), [&](const auto& each) {
    const auto& [segment, account] = each;
    const Heard& heard = heard_.at(segment);
    return (heard.serial == account.serial || now - heard.in_touch_at > longest_silence ||
            is_removed(segment)) &&
           account.durable_serial == account.serial &&
           std::ranges::none_of(account.leases, std::bind_front(&SeatKeeper::is_undelivered, this));
  });
}

bool SeatKeeper::was_retired() const {
  return spool_.all_notes().contains(retired_key) || spool_.all_notes().contains(Spool::given_up_key);
}

bool SeatKeeper::has_compared_all() const {
  bool has = history_.has_value();
  spool_.for_each_lease([&](const SpooledLease& lease) {
    has = has && (!lease.terms().delivered_in || !is_undelivered(lease));
  });
  return has;
}

bool SeatKeeper::is_former(SegmentId segment) const {
  const auto account = spool_.accounts().find(segment);
  const auto is_earlier = [&](const SpooledLease& lease) {
    return lease.terms().lease.order.history < history_;
  };
  return history_ > 0U && account != spool_.accounts().end() && account->second.wanted.empty() &&
         std::ranges::all_of(account->second.leases, is_earlier);
}

bool SeatKeeper::is_shut_out(SegmentId segment) const {
  const Heard& own = heard_.at(segment);
  const auto is_heard_since = [&](const auto& other) {
    return other.second.serial != 0 && other.second.in_touch_at >= own.in_touch_at;
  };
  return own.serial == 0 && now_ - own.in_touch_at > answer_patience &&
         std::ranges::any_of(heard_, is_heard_since);
}

std::optional<SeatReport> SeatKeeper::report(SegmentId segment) const {
  const Spool::Account& account = spool_.accounts().at(segment);
  if (account.durable_serial != account.serial) return std::nullopt;
  SeatReport report{0,
                    {history_.value_or(0)},
                    account.serial,
                    account.wanted,
                    sensors_digest(*spool_.campus(), account.wanted),
                    spool_.collector() ? spool_.collector()->clock.origin_unix : 0};
  std::map<std::uint64_t, Handovers> handovers = history_ > 0U ? handovers_in(spool_) : decltype(handovers)();
  for (const SpooledLease& lease : account.leases) {
    report.newest_lease = lease.terms().lease.order;
    if (!is_undelivered(lease)) continue;
    report.leases.push_back(lease.terms().lease);
    if (lease.terms().lease.order.history < history_)
      report.handovers.insert(handovers.extract(lease.token()));
  }
  if (history_ > 0U) {
    report.forgotten = forgotten_in(spool_, segment, news_->founded_unix);
    spool_.for_each_lease([&](const SpooledLease& lease) {
      if (is_undelivered(lease) && lease.terms().lease.order.history < history_)
        report.segments_to_replay.insert(lease.terms().segment);
    });
  }
  return report;
}

void SeatKeeper::check(const LeaseStanding& standing) const {
  const SpooledLease* const lease = spool_.find(standing.token);
  if (lease == nullptr || standing.state != State::open) return;
  const LeaseProgress& own = lease->progress();
  if (!LeaseReach{own.passed_below, own.sealed_below, lease->additions_end()}.covers(standing))
    throw OldSpool();
}

void SeatKeeper::hear(SegmentId segment, const SeatAnswer& answer, std::uint64_t new_token, Instant now) {
  const Spool::Account& account = spool_.accounts().at(segment);
  Heard& heard = heard_[segment];
  heard.in_touch_at = now.steady;
  if (answer.serial > account.serial) throw OldSpool();
  if (!answer.is_taken || answer.serial != account.serial) return;
  heard.serial = answer.serial;
  heard.held = answer.held;
  with_held_.erase(segment);
  if (!heard.held.empty()) with_held_.insert(segment);
  heard.is_contested = answer.is_contested;
  for (const LeaseStanding& standing : answer.leases) {
    if (SpooledLease* const lease = spool_.find(standing.token)) compare(*lease, standing, now);
  }
  end_unwanted(segment, answer, now);
  if (answer.offer) adopt(segment, *answer.offer, new_token, now);
  if (!answer.handovers.empty()) keep_handovers(new_token, answer.handovers);
  review_lack(segment, now);
}

void SeatKeeper::compare(SpooledLease& lease, const LeaseStanding& standing, Instant now) {
  check(standing);
  LeaseStanding& known = heard_[lease.terms().segment].leases[lease.token()];
  const bool was_open = known.state == State::open;
  if (!was_open || standing.state != State::open) known = standing;
  if (standing.state == State::retired) {
    // A restored log may yet take what the lost one had, once the lease has ended.
    if (!standing.is_forgotten && lease.terms().lease.order.history < history_) {
      if (!lease.terms().is_closed && !lease.lacks_cargo()) return close_retired(lease, now);
      if (rewound_.insert(lease.token()).second) rewind(lease, standing);
    }
    if (!lease.lacks_cargo()) give_up(lease, standing, now);
    return;
  }
  if (standing.state == State::delivered) {
    if (!lease.terms().is_closed) throw OldSpool();
    LeaseProgress progress = lease.progress();
    progress.passed_below = lease.rows_end();
    progress.answered = {progress.passed_below, lease.additions_end()};
    spool_.advance(lease, progress);
    return mark_delivered(lease);
  }
  // Later answers may be older than what has been delivered meanwhile.
  if (standing.state == State::open && !was_open) rewind(lease, standing);
}

bool SeatKeeper::may_have_unknown_repeat(Spool::SeatRef seat, Round round) {
  const SpooledLease& lease = *seat.lease;
  if (round >= spool_.old_rounds_end(lease) || history_.value_or(0) == 0) return false;
  const auto& standings = heard_[lease.terms().segment].leases;
  const auto known = standings.find(lease.token());
  if (known == standings.end()) return false;
  if (known->second.state != State::open) return true;
  const auto [converted, is_new] =
      converted_.try_emplace(lease.token(), lease, spool_, *history_, known->second.old_leases);
  return round < converted->second.first_known_repeat(seat.id());
}

void SeatKeeper::rewind(SpooledLease& lease, const LeaseStanding& standing) {
  if (spool_.collector()->founded_unix != news_->founded_unix) return;
  LeaseProgress progress = lease.progress();
  CargoMark logged{standing.rows.first_missing(), standing.supplements};
  // The rows that a restored log has no room for are not in it, and their readings must go to the file.
  if (logged.row <= standing.first_round) logged.row = lease.span().first;
  if (logged.has_reached(progress.answered)) return;
  if (LeaseTerms terms = lease.terms(); std::exchange(terms.is_given_up, false)) spool_.set_terms(terms);
  progress.answered = {std::min(logged.row, progress.answered.row),
                       std::min(logged.addition, progress.answered.addition)};
  progress.promised_below = std::min(progress.promised_below, standing.closed_below);
  spool_.advance(lease, progress);
}

void SeatKeeper::give_up(SpooledLease& lease, const LeaseStanding& standing, Instant now) {
  for (std::uint32_t position = 0; position < lease.sensors().size() && !lease.terms().is_closed; ++position)
    holds_.follow_seats(spool_.number_of(lease.sensors()[position]), true, now);
  spool_.place(lease);
  LeaseProgress progress = lease.progress();
  const CargoMark saved{
      std::clamp(standing.rows.first_missing(), progress.answered.row, progress.passed_below),
      std::clamp(standing.supplements, progress.answered.addition, lease.additions_end())};
  const auto report = [&](RoundRange rows, std::span<const Addition> additions, Verdict verdict) {
    lease.rows().for_each(rows, [&](const RowStore::Slice& slice) { report_.add(lease, slice, verdict); });
    report_.add(lease, additions, verdict);
  };
  report({0, saved.row}, lease.additions().first(saved.addition - progress.answered.addition),
         Verdict::saved);
  progress.answered = saved;
  spool_.advance(lease, progress);
  if (!lease.terms().is_closed) holds_.give_up(lease);
  lease.rows().skim([&](const RowStore::Slice& slice) { report_.add(lease, slice, Verdict::retired); });
  report({}, lease.additions(), Verdict::retired);
  spool_.give_up_cargo(lease);
  if (!lease.terms().is_closed) close_retired(lease, now);
  LeaseTerms terms = lease.terms();
  terms.is_given_up = true;
  terms.delivered_in = history_;
  spool_.set_terms(terms);
}

// Its seats reach past all that a log may have had of it.
void SeatKeeper::close_retired(SpooledLease& lease, Instant now) {
  spool_.add_note({retired_key, true});
  for (const SensorId id : lease.sensors()) holds_.follow_seats(spool_.number_of(id), true, now);
  const LeaseProgress& progress = lease.progress();
  const Round sent_below = std::max(progress.passed_below, progress.repeated_below);
  std::map<std::uint32_t, Seat> ends;
  for (std::uint32_t position = 0; position < lease.seats().size(); ++position) {
    if (lease.seats()[position].is_open())
      (ends[position] = lease.seats()[position]).rounds.end =
          std::max(lease.open_rounds(position).first, sent_below);
  }
  end_seats(lease, ends, progress.passed_below);
  holds_.settle(lease, no_round);
  LeaseTerms terms = lease.terms();
  terms.is_closed = true;
  spool_.set_terms(terms);
  for (const SensorId id : lease.sensors()) holds_.follow_seats(spool_.number_of(id), false, now);
}

void SeatKeeper::give_up_out_of_reach(const std::set<SegmentId>& segments, Instant now) {
  const bool has_way =
      std::ranges::any_of(spool_.accounts(), [&](const auto& each) { return !is_removed(each.first); });
  for (const auto& [segment, account] : spool_.accounts()) {
    const bool is_silent = now.steady - heard_[segment].in_touch_at > answer_patience;
    // After a restore it may deliver for a removed segment through another.
    if (segments.contains(segment) ? !is_silent && !is_removed(segment)
                                   : !is_removed(segment) || (history_ > 0U && !is_silent))
      continue;
    for (SpooledLease& lease : spool_.leases_in(segment)) {
      // Only an answer tells what a restored log lacks of the readings that were saved before.
      const bool is_earlier = lease.terms().lease.order.history < history_;
      if (!is_undelivered(lease) || (is_earlier && !is_removed(segment))) continue;
      if (is_earlier && is_former(segment)) {
        if (has_way) continue;
        // None can come, so it lists them all.
        if (rewound_.insert(lease.token()).second) rewind(lease, {});
      }
      if (!lease.lacks_cargo()) give_up(lease, {}, now);
    }
  }
}

// As early as can be, so that a gateway that takes the sensor over refuses as little as can be.
Seat SeatKeeper::ended_early(Spool::SeatRef ref, Round removed_at, Instant now) {
  const SensorNumber number = spool_.number_of(ref.id());
  holds_.follow_seats(number, false, now);
  holds_.follow_seats(number, true, now);
  const Round next_round = spool_.collector()->clock.round_at(sealer_.present(now)) + 1;
  const Round repeats_end = ref.lease->repeats_of(ref.position).end();
  // A value of its own may have gone as a repeat.
  const Round taken_end = std::min(holds_.taken_end(number), std::max(next_round, repeats_end));
  // Late readings from before an edit have no other seat.
  const Round served_end =
      removed_at == no_round ? repeats_end : std::min(removed_at, std::max(next_round, repeats_end));
  Seat seat = ref.seat();
  seat.rounds.end = std::max({ref.lease->open_rounds(ref.position).first, taken_end, served_end});
  seat.ahead = ref.lease->filled_from(seat.rounds.end, ref.position);
  holds_.stop_at(number, seat.rounds.end);
  return seat;
}

void SeatKeeper::end_unwanted(SegmentId segment, const SeatAnswer& answer, Instant now) {
  for (SpooledLease& lease : spool_.leases_in(segment)) {
    std::map<std::uint32_t, Seat> ends;
    for (std::uint32_t position = 0; position < lease.seats().size(); ++position) {
      const SensorId id = lease.sensors()[position];
      if (!lease.seats()[position].is_open() || goes_on(id)) continue;
      const auto removal = std::ranges::find_if(
          answer.removals, [&](const SensorsFrom& each) { return each.sensors.contains(id); });
      ends[position] =
          ended_early({&lease, position}, removal == answer.removals.end() ? no_round : removal->round, now);
    }
    if (ends.empty()) continue;
    end_seats(lease, ends, no_round);
    for (const auto& [position, seat] : ends)
      holds_.follow_seats(spool_.number_of(lease.sensors()[position]), true, now);
  }
}

Round SeatKeeper::settled_round(Instant now) const {
  return spool_.collector()->clock.round_at(sealer_.present(now) -
                                            std::max<Micros>(sealer_.doubt(now).leap, 0));
}

Round SeatKeeper::credible_end(Instant now) const {
  return settled_round(now) + 2 + (max_credible_lead + 2 * second) / spool_.collector()->clock.period;
}

// Past all that its sensor has taken, but for the cells that a wrong clock has filled far ahead.
Seat SeatKeeper::ended_for_next(Spool::SeatRef ref, Round earliest, Instant now) const {
  Seat whole = ref.seat();
  whole.rounds.end = std::max(earliest, holds_.taken_end(spool_.number_of(ref.id())));
  if (whole.rounds.end <= credible_end(now)) return whole;
  Seat seat = ref.seat();
  Round& end = seat.rounds.end;
  end = std::max({earliest, ref.lease->open_rounds(ref.position).first, settled_round(now) + 1});
  seat.ahead = ref.lease->filled_from(end, ref.position);
  // A value of its own may have gone as a repeat.
  for (const RoundRange cells : seat.ahead.ranges())
    end = std::max(end, ref.lease->repeats_of(ref.position).differing(cells, no_reading).end);
  seat.ahead.drop_before(end);
  return seat.ahead.ranges().size() <= max_runs_ahead ? seat : whole;
}

void SeatKeeper::keep_handovers(std::uint64_t token, const Handovers& handovers) {
  std::map<std::uint64_t, Handovers> all = handovers_in(spool_);
  std::erase_if(all, [&](const auto& each) { return spool_.find(each.first) == nullptr; });
  all[token] = handovers;
  InputNote note{handovers_key, true};
  ByteWriter out(note.bytes);
  encode(out, all);
  spool_.add_note(note);
}

// Each sensor's new seat begins where its last one ends.
void SeatKeeper::adopt(SegmentId segment, const SeatOffer& offer, std::uint64_t token, Instant now) {
  if (!spool_.collector()) spool_.set_collector({news_->founded_unix, news_->clock});
  std::list<SpooledLease>& leases = spool_.leases_in(segment);
  SpooledLease* const last =
      leases.empty() || leases.back().rows_end() != no_round ? nullptr : &leases.back();
  const Round rows_end = last != nullptr ? next_row(*last, now) : 0;

  SeatedLease next{token, offer.order, sensors_digest(*spool_.campus(), offer.seats.sensors())};
  std::map<std::uint64_t, std::map<std::uint32_t, Seat>> ends;  // By token and position.
  if (last != nullptr) ends[last->token()];
  offer.seats.for_each([&](SensorId id, Seat seat) {
    const SensorNumber number = spool_.number_of(id);
    Round& first = seat.rounds.first;
    for (const Spool::SeatRef& earlier : spool_.seats_of(number)) {
      if (earlier.lease == last && earlier.id() == id && rows_end <= credible_end(now))
        first = std::max(first, rows_end);
      Seat ended = earlier.seat();
      if (ended.is_open()) {
        ended = ended_for_next(earlier, first, now);
        first = ended.rounds.end;
        seat.taken.add_all(ended.ahead);
        if (!goes_on(earlier.id())) ended = ended_early(earlier, 0, now);
        ends[earlier.lease->token()][earlier.position] = ended;
      }
      first = std::max({first, ended.rounds.end, difference(ended.ahead, seat.taken).end()});
    }
    // Another gateway may have had newer values in the rounds between.
    if (const std::span own = spool_.seats_of(number); !own.empty() && own.back().seat().rounds.end < first)
      holds_.stop_at(number, own.back().seat().rounds.end);
    next.seats.append(id, seat);
  });
  for (const auto& [own_token, own] : ends)
    end_seats(*spool_.find(own_token), own, spool_.find(own_token) == last ? rows_end : no_round);
  spool_.set_terms({segment, next});
  next.seats.for_each(
      [&](SensorId id, const Seat&) { holds_.follow_seats(spool_.number_of(id), false, now); });
}

void SeatKeeper::end_seats(SpooledLease& lease, const std::map<std::uint32_t, Seat>& ends, Round rows_end) {
  LeaseTerms terms = lease.terms();
  terms.lease.seats = {};
  terms.lease.rows_end = std::min(terms.lease.rows_end, rows_end);
  for (std::uint32_t position = 0; position < lease.seats().size(); ++position) {
    const auto ended = ends.find(position);
    terms.lease.seats.append(lease.sensors()[position],
                             ended == ends.end() ? lease.seats()[position] : ended->second);
  }
  spool_.set_terms(terms);
}

Round SeatKeeper::next_row(const SpooledLease& lease, Instant now) const {
  return std::max(lease.progress().passed_below,
                  spool_.collector()->clock.round_at(sealer_.ended_before(now)));
}

Round SeatKeeper::first_ceded_round(const SpooledLease& lease) const {
  Round first = no_round;
  if (lease.all_open_from() != no_round) return first;
  for (std::uint32_t position = 0; position < lease.seats().size(); ++position) {
    if (!goes_on(lease.sensors()[position])) first = std::min(first, lease.seats()[position].rounds.end);
  }
  return first;
}

void SeatKeeper::tend(SpooledLease& lease, Instant now, Round full_below) {
  const SegmentId segment = lease.terms().segment;
  // Until the collector knows where a seat ends, only the seat itself keeps the sensor's next one from
  // overlapping.
  if (lease.terms().is_closed || lease.span().end == no_round ||
      heard_[segment].serial != spool_.accounts().at(segment).serial)
    return;
  const RoundClock& clock = spool_.collector()->clock;
  const RoundRange soon{clock.round_at(sealer_.present(now)),
                        clock.round_at(sealer_.present(now) + max_credible_lead) + 1};
  const bool awaits_all = awaits_departed_ && !is_removed(segment);
  for (std::uint32_t position = 0; position < lease.seats().size(); ++position) {
    // With no lease, the rounds before an early reading could become final ahead of the clock.
    const RoundRange open = lease.open_rounds(position);
    const bool is_early = lease.seats()[position].ahead.overlaps(soon) ||
                          (!open.empty() && open.end > soon.first + 1 && open.end <= soon.end);
    const bool is_awaited = awaits_all || is_wanted(spool_.number_of(lease.sensors()[position]));
    if (!is_early && (open.empty() || open.end <= full_below || !is_awaited)) continue;
    if (lease.rows_end() == no_round) end_seats(lease, {}, next_row(lease, now));
    return;
  }
  close(lease, now);
}

void SeatKeeper::close(SpooledLease& lease, Instant now) {
  for (const SensorId id : lease.sensors())
    holds_.follow_seats(spool_.number_of(id), !is_wanted(spool_.number_of(id)), now);
  if (lease.rows_end() == no_round) end_seats(lease, {}, next_row(lease, now));
  holds_.settle(lease, no_round);
  LeaseProgress progress = lease.progress();
  progress.repeated_below = std::max(progress.repeated_below, lease.repeats_end());
  spool_.advance(lease, progress);
  LeaseTerms terms = lease.terms();
  terms.is_closed = true;
  spool_.set_terms(terms);
  for (const SensorId id : lease.sensors()) holds_.follow_seats(spool_.number_of(id), false, now);
}

void SeatKeeper::mark_delivered(SpooledLease& lease) {
  LeaseTerms terms = lease.terms();
  terms.delivered_in = history_;
  spool_.set_terms(terms);
  heard_[terms.segment].leases.erase(lease.token());
}

}  // namespace grove::gateway
