#include "gateway/spool/spool.h"

#include <ranges>
#include <unordered_map>

#include "base/assert.h"

namespace grove::gateway {

SpooledLease* Spool::find(std::uint64_t token) const {
  const auto found = by_token_.find(token);
  return found == by_token_.end() ? nullptr : found->second;
}

const Spool::SeatRef* Spool::seat_for(SensorNumber sensor, Round round) const {
  for (const SeatRef& ref : seats_[sensor] | std::views::reverse) {
    if (round >= ref.seat().rounds.first && round < ref.seat().rounds.end) return &ref;
  }
  return nullptr;
}

std::vector<Bytes> Spool::notes(const std::string& input) const {
  const auto found = notes_.find(input);
  return found == notes_.end() ? std::vector<Bytes>() : found->second;
}

void Spool::set_campus(std::shared_ptr<const Campus> campus) {
  campus_ = std::move(campus);
  if (!is_replaying_) log(Change::campus, encode_numbered(*campus_));
  numbers_ = campus_->sensors.alike<SensorNumber>();
  std::unordered_map<std::string_view, SensorNumber> by_name;
  campus_->sensors.for_each([&](SensorId id, const Sensor&) {
    numbers_[id] = by_name.try_emplace(campus_->lasting_name(id), id).first->second;
  });
  seats_ = campus_->sensors.alike<std::vector<SeatRef>>();
  for (auto& [segment, account] : accounts_) {
    for (SpooledLease& lease : account.leases) list_seats(lease);
  }
}

void Spool::list_seats(SpooledLease& lease) {
  if (lease.terms().is_closed) return;
  const auto place_of = [](const SeatRef& ref) {
    return std::pair(ref.seat().rounds.first, ref.seat().rounds.end);
  };
  for (std::uint32_t position = 0; position < lease.sensors().size(); ++position) {
    const SeatRef ref{&lease, position};
    std::vector<SeatRef>& own = seats_[number_of(ref.id())];
    own.insert(std::ranges::upper_bound(own, place_of(ref), {}, place_of), ref);
  }
}

void Spool::unlist_seats(SpooledLease& lease) {
  for (const SensorId id : lease.sensors())
    std::erase_if(seats_[number_of(id)], [&](const SeatRef& ref) { return ref.lease == &lease; });
}

void Spool::set_collector(const Collector& collector) {
  collector_ = collector;
  log(Change::collector, collector);
}

void Spool::set_wanted(SegmentId segment, const SensorSet& sensors) {
  Account& account = accounts_[segment];
  if (std::exchange(account.wanted, sensors) == sensors) return;
  ++account.serial;
  changed_accounts_.insert(segment);
  log(Change::wanted, segment, sensors);
}

SpooledLease& Spool::set_terms(const LeaseTerms& terms) {
  GROVE_ASSERT(is_replaying_ || !has_unread_backlog_);
  Account& account = accounts_[terms.segment];
  SpooledLease*& lease = by_token_[terms.lease.token];
  if (lease == nullptr) {
    lease = &account.leases.emplace_back(terms, collector_->clock.period);
  } else {
    log_cargo(*lease);
    lease->cargo_.rows.take_from(terms.lease.rows_end, [&](const RowStore::Slice& slice) {
      slice.for_each_reading([&](const Addition& reading) { lease->push(reading); });
    });
    log_cargo(*lease);
    unlist_seats(*lease);
    lease->set_terms(terms);
  }
  list_seats(*lease);
  ++account.serial;
  changed_accounts_.insert(terms.segment);
  note_changed(*lease);
  log(Change::terms, terms.lease.token, terms);
  return *lease;
}

void Spool::forget(SpooledLease& lease) {
  GROVE_ASSERT(lease.terms().is_closed && lease.counted_bytes_ == 0);
  const std::uint64_t token = lease.token();
  log(Change::forgotten, token);
  by_token_.erase(token);
  lacking_.erase(token);
  accounts_.at(lease.terms().segment).leases.remove_if([&](const SpooledLease& each) {
    return each.token() == token;
  });
}

void Spool::recount(SpooledLease& lease) {
  reading_count_ += lease.reading_count() - std::exchange(lease.counted_readings_, lease.reading_count());
  size_bytes_ += lease.size_bytes() - std::exchange(lease.counted_bytes_, lease.size_bytes());
}

void Spool::note_changed(SpooledLease& lease) {
  recount(lease);
  needs_write_ = !is_replaying_;
  if (!std::exchange(lease.changed_, true)) changed_.push_back(lease.token());
}

void Spool::expect_arrivals(SpooledLease& lease) {
  if (!lease.arrivals_.empty()) return;
  unplaced_.push_back(lease.token());
  spares_.lend_to(lease.arrivals_);
}

bool Spool::add(SeatRef seat, Round round, std::uint64_t steps) {
  SpooledLease& lease = *seat.lease;
  if (lease.is_taken({round, round + 1}, seat.position) || !lease.filled_.fill(round, seat.position))
    return false;
  expect_arrivals(lease);
  lease.gather(seat.position, round, {&steps, 1});
  note_changed(lease);
  return true;
}

bool Spool::add_run(SeatRef seat, Round first, std::span<const std::uint64_t> steps) {
  SpooledLease& lease = *seat.lease;
  const RoundRange rounds{first, first + steps.size()};
  if (lease.is_taken(rounds, seat.position) || lease.filled_.any_filled(rounds, seat.position)) return false;
  for (auto next = steps.begin(); next != steps.end();) {
    const auto gap = std::find(next, steps.end(), no_reading);
    if (gap != next)
      lease.filled_.fill_all({first + (next - steps.begin()), first + (gap - steps.begin())}, seat.position);
    next = gap == steps.end() ? gap : gap + 1;
  }
  expect_arrivals(lease);
  lease.gather(seat.position, first, steps);
  note_changed(lease);
  return true;
}

void Spool::add_sheet(SpooledLease& lease, RoundRange rounds, std::span<const std::uint32_t> positions,
                      std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(rounds.first >= lease.all_open_from() && steps.size() == rounds.size() * positions.size());
  lease.filled_.fill_all(rounds, positions);
  expect_arrivals(lease);
  for (const std::uint32_t position : positions) {
    lease.gather(position, rounds.first, steps.first(rounds.size()));
    steps = steps.subspan(rounds.size());
  }
  note_changed(lease);
}

void Spool::add(SpooledLease& lease, const Addition& addition) {
  Addition rest = addition;
  if (const Round end = old_rounds_end(lease);
      addition.kind == Addition::Kind::repeat && rest.rounds.first < end) {
    rest.rounds.first = std::min(end, rest.rounds.end);
    amend({&lease, addition.position}, {addition.rounds.first, rest.rounds.first}, addition.steps);
  }
  if (!rest.rounds.empty()) lease.push(rest);
  note_changed(lease);
}

void Spool::fill(SeatRef seat, Round round) {
  seat.lease->filled_.fill(round, seat.position);
  log(Change::filled, seat.lease->token(), seat.position, round);
}

void Spool::settle_early(SeatRef seat, Round below) {
  log_cargo(*seat.lease);  // A replay must have the same repeats by now.
  RepeatRuns& runs = seat.lease->repeats_[seat.position];
  runs.for_each({seat.lease->progress().sealed_below, below}, [&](RoundRange rounds, std::uint64_t) {
    seat.lease->filled_.fill_all(rounds, seat.position);
  });
  runs.forget_below(below);
  log(Change::settled, seat.lease->token(), seat.position, below);
}

void Spool::place(SpooledLease& lease, std::optional<Round> ended) {
  if (lease.arrivals_.empty()) return;
  for (const Addition& addition : lease.place(ended, old_rounds_end(lease))) lease.push(addition);
  spares_.take_from(lease.arrivals_);
  recount(lease);
}

void Spool::place_all(std::optional<Round> ended) {
  for (const std::uint64_t token : unplaced_) {
    if (SpooledLease* const lease = find(token)) place(*lease, ended);
  }
  unplaced_.clear();
}

void Spool::advance(SpooledLease& lease, const LeaseProgress& progress) {
  if (progress == lease.progress()) return;
  // An answer that is forgotten is only asked for again.
  LeaseProgress but_answers = progress;
  std::tie(but_answers.answered, but_answers.reported) =
      std::tie(lease.progress().answered, lease.progress().reported);
  const bool needs_write =
      needs_write_ || but_answers != lease.progress() || !progress.answered.has_reached(but_answers.answered);

  log_cargo(lease);
  lease.advance(progress);
  if (lease.lacks_cargo()) lacking_.insert(lease.token());
  note_changed(lease);
  log(Change::progress, lease.token(), progress);
  needs_write_ = needs_write && !is_replaying_;
}

void Spool::give_up_cargo(SpooledLease& lease) {
  log_cargo(lease);
  InputNote note{given_up_key};
  ByteWriter out(note.bytes);
  encode(out, GivenUp{lease.token(), lease.progress().answered, lease.rows_end()});
  add_note(note);
  add_undelivered(lease, std::exchange(lease.cargo_.rows, {}), lease.additions());
  LeaseProgress progress = lease.progress();
  progress.answered = progress.reported = {progress.passed_below, lease.additions_end()};
  advance(lease, progress);
  note_changed(lease);
}

void Spool::add_undelivered(const SpooledLease& lease, RowStore rows, std::span<const Addition> additions) {
  const RoundClock& clock = collector_->clock;
  for (const Addition& each : additions | std::views::filter(&Addition::has_verdict))
    undelivered_.add(
        {each.rounds.first, lease.sensors()[each.position], each.steps, clock.start_of(each.rounds.first)});
  undelivered_.add(std::move(rows), lease.sensors(), clock);
}

void Spool::add_refused(const Undelivered& reading) {
  undelivered_.add(reading);
  has_refusals_ = true;
  log(Change::refused, reading);
}

HoldTimeline::Outcome Spool::hold(SensorNumber sensor, const HeldSensor::Event& event) {
  log(Change::hold, sensor, event);
  HeldSensor& held = holds_[sensor];
  waiting_reports_ -= held.timeline.waiting_reports();
  const HoldTimeline::Outcome outcome = held.apply(event);
  if (std::holds_alternative<HeldSensor::Dropped>(event)) {
    holds_.erase(sensor);
  } else {
    waiting_reports_ += held.timeline.waiting_reports();
  }
  return outcome;
}

void Spool::add_note(const InputNote& note) {
  log(Change::note, note.input, note.replaces, note.bytes);
  std::vector<Bytes>& notes = notes_[note.input];
  if (note.replaces) notes.clear();
  notes.push_back(note.bytes);
}

}  // namespace grove::gateway
