#include "protocol/collector/repeat_book.h"

namespace grove {
namespace {

// The store marks a repeated sensor once in so many rounds.
constexpr std::uint64_t rounds_per_mark = 64;

RoundRange shown_rounds(const Lease& lease) {
  return {lease.seal.below, std::max(lease.seal.below, lease.repeated_below)};
}

// A restore has retired it again, and its gateway may yet send what the lost log had, which amends repeats.
bool may_revive(const Lease& lease, const Ledger& ledger) {
  return ledger.seats().may_revive(lease, ledger.seat_view());
}

// It has ended, but its repeats can still change. Its journal may have withdrawn those that it had not
// sealed, in a log that is lost. Its successor can say so until their rounds are final, unless the journal
// has told this log where the lease ended.
bool is_dormant(const Lease& lease, const Ledger& ledger) {
  const bool has_own_word = lease.state == LeaseState::released && lease.seating->rows_end != no_round;
  return may_revive(lease, ledger) ||
         (!lease.binds() && !has_own_word &&
          lease.repeated_below > std::max(lease.seal.below, ledger.final_below()));
}

// A revival prolongs the seats that the retirement has ended.
Round end_of_dormant_repeats(const Lease& lease, SensorId sensor) {
  const Round end = lease.seating->seats.find(sensor)->rounds.end;
  return end >= lease.repeated_below ? no_round : end;
}

bool may_change(const Lease* lease, const Ledger& ledger) {
  return lease != nullptr && (lease->binds() || is_dormant(*lease, ledger));
}

std::uint64_t cells_per_round(const std::vector<Repeat>& repeats) {
  std::uint64_t sensors = 0;
  for (std::size_t i = 1; i < repeats.size(); ++i)
    sensors += repeats[i].sensor != repeats[i - 1].sensor ? 1 : 0;
  return 1 + sensors / rounds_per_mark;
}

// The end of the first so many rounds, or of all.
Round end_of_first(const RoundSet& rounds, Round count) {
  for (const RoundRange range : rounds.ranges()) {
    if (count <= range.size()) return range.first + count;
    count -= range.size();
  }
  return rounds.end();
}

template <class Map>
void erase_empty(Map& map) {
  auto items = map.extract_sequence();
  items.erase(
      std::remove_if(items.begin(), items.end(), [](const auto& item) { return item.second->empty(); }),
      items.end());
  map.adopt_sequence(boost::container::ordered_unique_range, std::move(items));
}

}  // namespace

RepeatBook::OfLease& RepeatBook::edit(std::uint64_t token) {
  has_changed_ = true;
  return shelf_of(token).edit(edition_)[token].edit(edition_);
}

RepeatBook::OfLease& RepeatBook::edit(const Lease& lease) {
  seats_.try_emplace(lease.token, lease.seating->seats);
  return edit(lease.token);
}

RepeatRuns& RepeatBook::edit(OfLease& open, SeriesId series, SensorId sensor) const {
  return open.series[series].edit(edition_)[sensor].edit(edition_);
}

void RepeatBook::erase(std::uint64_t token) {
  shelf_of(token).edit(edition_).erase(token);
  seats_.erase(token);
  dormant_.erase(token);
}

void RepeatBook::publish() {
  if (!std::exchange(has_changed_, false)) return;
  published_ = std::make_shared<Previews>(state_);
  ++edition_;
}

void RepeatBook::apply(const Command& command, const Ledger::Outcome& outcome, const Ledger& ledger) {
  if (const auto* const supplement = std::get_if<Supplement>(&command)) {
    if (std::get<bool>(outcome)) take(*supplement, ledger);
  } else {
    may_have_new_seats_ |= !std::holds_alternative<Partial>(command);
  }
  if (!std::holds_alternative<GatewayReport>(command)) return;
  // A successor's report can end a dormant lease's seats before its repeats.
  for (const std::uint64_t token : dormant_) {
    if (const Lease* const lease = ledger.leases().find(token))
      cut(edit(token), std::bind_front(end_of_dormant_repeats, std::cref(*lease)));
  }
}

// In order of token, which is the same on all replicas. Any other lease is as it was at the last review.
std::set<std::uint64_t> RepeatBook::leases_to_review(const LeaseTable& table) {
  std::set<std::uint64_t> tokens = dormant_;
  const std::uint64_t reviewed = std::exchange(reviewed_changes_, table.change_count());
  for (LeaseTable::Slot slot = 0; slot < table.slot_count(); ++slot) {
    const Lease* const lease = table.version_of(slot) > reviewed ? table.at(slot) : nullptr;
    const auto known = lease != nullptr ? seats_.find(lease->token) : seats_.end();
    if (known != seats_.end() && (!lease->binds() || lease->seating->seats != known->second))
      tokens.insert(lease->token);
  }
  return tokens;
}

RepeatBook::News RepeatBook::finish_entry(const Ledger& ledger) {
  may_have_new_seats_ |= std::exchange(has_dormant_, false);
  if (std::exchange(may_have_new_seats_, false)) {
    for (const std::uint64_t token : leases_to_review(ledger.leases().table()))
      dormant_.contains(token) ? review_dormant(token, ledger) : follow(*ledger.leases().find(token), ledger);
    std::erase_if(settled_early_,
                  [&](const auto& each) { return !may_change(ledger.leases().find(each.first), ledger); });
  }
  settle_revocable(ledger);
  write_some();
  publish();
  return std::exchange(news_, {});
}

void RepeatBook::take(const Supplement& supplement, const Ledger& ledger) {
  if (supplement.repeats.empty() && !seats_.contains(supplement.token)) return;
  const Lease& lease = *ledger.leases().find(supplement.token);
  OfLease& open = edit(lease);
  // The gap may have had withdrawals, and readings that follow it may take their rounds.
  if (supplement.has_gap) cut(open, [&](SensorId) { return open.shown.first; });
  for (const Repeat& repeat : supplement.repeats) {
    if (repeat.is_amendment()) {
      if (lease.seating->order <= last_converted_offer) amend_all(repeat, ledger);
      continue;
    }
    overwrite(open, repeat, lease, ledger.campus()->sensors[repeat.sensor].series);
  }
  follow(lease, ledger);
}

void RepeatBook::amend_all(const Repeat& amendment, const Ledger& ledger) {
  const Round end = std::min(amendment.rounds.end, ledger.highest() + horizon_rounds);
  for (Round round = amendment.rounds.first; round < end; ++round)
    amend(placed({amendment.sensor, {round, round + 1}, amendment.steps}, ledger), *ledger.campus());
}

// Earlier releases counted a cell under the id that its sensor had in that round, if that had the same scale.
Repeat RepeatBook::placed(Repeat amendment, const Ledger& ledger) const {
  const Campus& campus = *ledger.campus();
  const SeriesId series = campus.sensors[amendment.sensor].series;
  if (state_.revocable_->at(series, amendment.sensor, amendment.rounds.first) != no_reading) return amendment;
  const SensorId counting = ledger.counting_id(amendment.sensor, amendment.rounds.first);
  if (amendment.is_withdrawal() || &campus.metric_of(counting) == &campus.metric_of(amendment.sensor))
    amendment.sensor = counting;
  return amendment;
}

void RepeatBook::amend(const Repeat& repeat, const Campus& campus) {
  const SeriesId series = campus.sensors[repeat.sensor].series;
  const Round round = repeat.rounds.first;
  if (!repeat.is_withdrawal()) {
    state_.revocable_.edit(edition_).set(series, repeat.sensor, round, repeat.value());
  } else if (state_.revocable_->at(series, repeat.sensor, round) != no_reading) {
    state_.revocable_.edit(edition_).set(series, repeat.sensor, round, no_reading);
  } else {
    state_.withdrawn_.edit(edition_).set(series, repeat.sensor, round, repeat.value());
  }
  has_changed_ = true;
  news_.changed.add({round, round + 1});
}

void RepeatBook::settle_revocable(const Ledger& ledger) {
  const RoundRange rounds = state_.revocable_->rounds();
  if (rounds.empty() || rounds.end > ledger.final_below()) return;
  state_.revocable_->for_each(
      rounds, [](SeriesId) { return true; },
      [&](SeriesId series, std::span<const Repeat> repeats) {
        settle(series, {repeats.begin(), repeats.end()});
      });
  state_.revocable_.edit(edition_) = {};
  has_changed_ = true;
}

void RepeatBook::overwrite(OfLease& open, const Repeat& repeat, const Lease& lease, SeriesId series) {
  const Seat& seat = *lease.seating->seats.find(repeat.sensor);
  RoundRange rounds = common_rounds(repeat.rounds, seat.rounds);
  if (const auto early = settled_early_.find(lease.token);
      early != settled_early_.end() && early->second.contains(repeat.sensor))
    rounds.first = std::max(rounds.first, early->second.at(repeat.sensor));
  if (rounds.empty()) return;
  RepeatRuns& runs = edit(open, series, repeat.sensor);
  seat.taken.for_each_gap_in(rounds, [&](RoundRange free) { runs.set(free, repeat.steps); });
  const RoundRange shown = common_rounds(rounds, open.shown);
  news_.changed.add(shown);
  if (!shown.empty() && repeat.steps != no_reading) news_.heard.push_back(repeat.sensor);
  if (runs.size() <= max_open_repeats) return;

  // If the lease were retired, the ledger would give the rounds that are not shown to the next source.
  const Round end = std::min(runs.end_of_first(runs.size() - max_open_repeats * 7 / 8), open.shown.end);
  std::vector<Repeat> oldest;
  append_runs(oldest, repeat.sensor, runs, {open.shown.first, end});
  settle(series, std::move(oldest));
  runs.forget_below(end);
  Round& settled_below = settled_early_[lease.token][repeat.sensor];
  settled_below = std::max(settled_below, end);
}

void RepeatBook::cut(OfLease& open, const std::function<Round(SensorId)>& end_of) {
  for (auto& [series, sensors] : open.series) {
    for (auto& [sensor, runs] : sensors.edit(edition_)) {
      const RoundRange rest{end_of(sensor), runs->end()};
      if (rest.empty()) continue;
      runs.edit(edition_).set(rest, no_reading);
      news_.changed.add(common_rounds(rest, open.shown));
    }
  }
}

void RepeatBook::follow(const Lease& lease, const Ledger& ledger) {
  OfLease& open = edit(lease);
  const bool sleeps = is_dormant(lease, ledger);
  Seats& seats = seats_.at(lease.token);
  if (seats != lease.seating->seats) {
    seats = lease.seating->seats;
    cut(open, [&](SensorId sensor) {
      return sleeps ? end_of_dormant_repeats(lease, sensor) : seats.find(sensor)->rounds.end;
    });
  }
  dormant_.erase(lease.token);
  if (sleeps) put_to_sleep(lease.token);
  const bool is_over = !lease.binds() && !sleeps;
  const RoundRange shown = shown_rounds(lease);
  // A seal that does not trail has let rows make rounds final.
  open.shown.first = std::max(open.shown.first, ledger.final_below());
  show(open, shown.end);
  settle(open, is_over ? shown.end : shown.first);
  if (is_over || open.series.empty()) erase(lease.token);
}

void RepeatBook::put_to_sleep(std::uint64_t token) {
  seats_[token] = {};
  dormant_.insert(token);
  has_dormant_ = true;
}

// Finality may have passed it since the last entry, and the ledger may have forgotten it.
void RepeatBook::review_dormant(std::uint64_t token, const Ledger& ledger) {
  const Lease* const lease = ledger.leases().find(token);
  if (!may_change(lease, ledger)) {
    OfLease& open = edit(token);
    settle(open, open.shown.end);
    return erase(token);
  }
  if (lease->binds()) return follow(*lease, ledger);
  has_dormant_ = true;
  if (!may_revive(*lease, ledger) && shelf_of(token)->at(token)->shown.first < ledger.final_below())
    settle(edit(token), ledger.final_below());
}

void RepeatBook::show(OfLease& open, Round end) {
  const RoundRange rounds{std::max(open.shown.first, std::exchange(open.shown.end, end)), end};
  if (rounds.empty()) return;
  RoundRange changed{no_round, 0};
  for (const auto& [series, sensors] : open.series) {
    for (const auto& [sensor, runs] : *sensors) {
      const RoundRange repeated = runs->differing(rounds, no_reading);
      if (repeated.empty()) continue;
      news_.heard.push_back(sensor);
      changed = {std::min(changed.first, repeated.first), std::max(changed.end, repeated.end)};
    }
  }
  news_.changed.add(changed);
}

void RepeatBook::settle(OfLease& open, Round end) {
  if (end <= open.shown.first) return;
  for (const auto& [series, sensors] : open.series) {
    std::vector<Repeat> repeats;
    repeats.reserve(sensors->size());
    for (const auto& [sensor, runs] : *sensors) append_runs(repeats, sensor, *runs, {open.shown.first, end});
    settle(series, std::move(repeats));
  }
  open.shown.first = end;
  forget_settled(open);
}

void RepeatBook::settle(SeriesId series, std::vector<Repeat> repeats) {
  if (repeats.empty()) return;
  RoundSet rounds;
  for (const Repeat& repeat : repeats) rounds.add(repeat.rounds);
  state_.unwritten_.edit(edition_).push_back(
      {series, std::move(rounds), std::make_shared<const std::vector<Repeat>>(std::move(repeats))});
}

// A run that goes on is left whole, so that a seal copies nothing of a sensor whose value stands.
void RepeatBook::forget_settled(OfLease& open) const {
  const auto has_passed_run = [&](const auto& sensor) {
    return sensor.second->empty() || sensor.second->end_of_first(1) <= open.shown.first;
  };
  for (auto& [series, sensors] : open.series) {
    if (std::none_of(sensors->begin(), sensors->end(), has_passed_run)) continue;
    for (auto& sensor : sensors.edit(edition_)) {
      if (has_passed_run(sensor)) sensor.second.edit(edition_).forget_below(open.shown.first);
    }
    erase_empty(sensors.edit(edition_));
  }
  erase_empty(open.series);
}

void RepeatBook::write_some() {
  if (state_.unwritten_->empty()) return;
  has_changed_ = true;
  std::deque<SettledRepeats>& unwritten = state_.unwritten_.edit(edition_);
  // The more repeats wait, the more an entry writes, so that they cannot pile up for ever.
  std::uint64_t cells = cells_per_entry_;
  for (const SettledRepeats& each : unwritten) cells += each.repeats->size();
  while (cells > 0 && !unwritten.empty()) {
    SettledRepeats& oldest = unwritten.front();
    const std::uint64_t width = cells_per_round(*oldest.repeats);
    const Round count = std::min((cells + width - 1) / width, oldest.rounds.size());
    const Round end = end_of_first(oldest.rounds, count);
    cells -= std::min(cells, count * width);
    oldest.append_to(news_.written, {0, end});
    oldest.rounds.drop_before(end);
    if (oldest.rounds.empty()) unwritten.pop_front();
  }
}

void RepeatBook::save(ByteWriter& out) const {
  out.number(seats_.size());
  for (const auto& shelf : state_.shelves_) {
    for (const auto& [token, open] : *shelf) {
      encode_all(out, token, open->shown.first, open->shown.end, open->series.size());
      for (const auto& [series, sensors] : open->series) {
        out.number(sensors->size());
        for (const auto& [sensor, runs] : *sensors) encode_all(out, sensor, *runs);
      }
    }
  }
  out.number(state_.unwritten_->size());
  for (const SettledRepeats& each : *state_.unwritten_) {
    encode_all(out, each.rounds.ranges().front().first, each.repeats->size());
    for (const Repeat& repeat : *each.repeats) encode_all(out, repeat.sensor, repeat.rounds, repeat.steps);
  }
  if (state_.revocable_->rounds().empty() && state_.withdrawn_->rounds().empty() && settled_early_.empty())
    return;
  state_.revocable_->save(out);
  state_.withdrawn_->save(out);
  encode(out, settled_early_);
}

void RepeatBook::load(ByteReader& in, const Ledger& ledger) {
  *this = RepeatBook(cells_per_entry_);
  for (std::size_t left = in.count(); left > 0; --left) load_lease(in, ledger);
  for (std::size_t left = in.count(); left > 0; --left) load_settled(in, ledger);
  if (!in.done() && ledger.campus()) {
    state_.revocable_.edit(edition_).load(in, *ledger.campus());
    state_.withdrawn_.edit(edition_).load(in, *ledger.campus());
    if (!in.done()) decode(in, settled_early_);
  }
  has_changed_ = true;
  publish();
}

void RepeatBook::load_lease(ByteReader& in, const Ledger& ledger) {
  const std::uint64_t token = in.number();
  const Lease* const lease = ledger.leases().find(token);
  require_format(lease == nullptr || lease->seating, "a checkpoint has repeats of no gateway");
  if (lease != nullptr && lease->binds()) {
    seats_[token] = lease->seating->seats;
  } else {
    put_to_sleep(token);
  }
  OfLease& open = edit(token);
  decode_all(in, open.shown.first, open.shown.end);
  for (std::size_t series = in.count(); series > 0; --series) {
    for (std::size_t left = in.count(); left > 0; --left) {
      const auto sensor = decoded<SensorId>(in);
      require_format(sensor < ledger.frontiers().size() &&
                         (lease == nullptr || lease->seating->seats.find(sensor) != nullptr),
                     "a checkpoint has repeats of no seat");
      decode(in, edit(open, ledger.campus()->sensors[sensor].series, sensor));
    }
  }
}

void RepeatBook::load_settled(ByteReader& in, const Ledger& ledger) {
  const auto first = decoded<Round>(in);
  std::vector<Repeat> repeats(in.count());
  Round end = 0;
  for (Repeat& repeat : repeats) {
    decode_all(in, repeat.sensor, repeat.rounds, repeat.steps);
    require_format(repeat.sensor < ledger.frontiers().size() && !repeat.rounds.empty(),
                   "a checkpoint has an impossible repeat");
    end = std::max(end, repeat.rounds.end);
  }
  require_format(first < end, "a checkpoint has repeats that are written");
  const SeriesId series = ledger.campus()->sensors[repeats.front().sensor].series;
  settle(series, std::move(repeats));
  state_.unwritten_.edit(edition_).back().rounds.drop_before(first);
}

}  // namespace grove
